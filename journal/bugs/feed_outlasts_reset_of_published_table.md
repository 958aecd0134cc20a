# A feed outlasted `RESET (keep_changes)` on a published table

- **Found by** a model that tested slots and clients.
- **Showed:** an old cursor went on reading changes.
- **Cause:** the table still kept them for its publication, and only new feeds asked why.
- **Fix:** a resumed feed asks too, and a marker stops those that are open, or come back after the option does.
- **Cost:** none.
- **Test:** `tests/faults/fixed/feed_outlasts_reset_of_published_table.py`.
