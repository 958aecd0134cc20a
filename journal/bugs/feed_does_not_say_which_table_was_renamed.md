# A feed did not say which table was renamed

- **Found by** a model that tested change feeds.
- **Showed:** two different histories gave the same lines.
- **Cause:** lines had only names.
- **Fix:** each has `source.oid`.
- **Cost:** 12 bytes a line.
- **Test:** `tests/faults/fixed/feed_does_not_say_which_table_was_renamed.py`.
