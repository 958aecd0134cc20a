# An archive saved an unfinished restore

- **Found by** a model that tested the operator's tools.
- **Showed:** `archive backup` saved its empty tables, and `prune` then deleted the last backup with their rows.
- **Cause:** only `backup` and `--table` looked for the mark.
- **Fix:** `archive backup` refuses too.
- **Cost:** no backup while such tables exist. `follow` goes on.
- **Test:** `tests/faults/fixed/archive_saves_unfinished_restore.py`.
