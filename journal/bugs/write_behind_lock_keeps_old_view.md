# A write behind `LOCK TABLE` kept an old view

- **Found by** a model that tested transactions beside changes of definition.
- **Showed:** an `INSERT .. SELECT` waited for a migration, and saved 50 where both the old and the new view gave 5.
- **Cause:** it started again with a new snapshot and the old plan.
- **Fix:** that of [old_view_reads_new_rows](old_view_reads_new_rows.md), which checks after every snapshot.
- **Test:** `tests/faults/fixed/write_behind_lock_keeps_old_view.py`.
