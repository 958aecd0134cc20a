# A backup from before `finalize` lacked generated values

- **Found by** a model that read the fix to [restore_recomputes_generated_column](restore_recomputes_generated_column.md).
- **Showed:** during an upgrade, a widened 1.9600 came back as 1.9627.
- **Cause:** such a backup must be of version 4, so that 0.4.0 can restore it, and that version had no generated columns.
- **Fix:** the files have them after the other columns, where 0.4.0 does not look. The command lists them itself if its node runs 0.4.0, and loads such a backup only through later nodes.
- **Cost:** the program of 0.4.0, or a cluster that runs nothing else, still computes them again. Today's program says so.
- **Test:** `tests/faults/long/backup_before_finalize_recomputes_columns.py`, which now mixes this release with 0.5.0. `fixed/restore_recomputes_generated_column.py` covers the rest of the path.
