# A backup starved beside steady writes

- **Found by** a model that tested [the limit on memtables](written_rows_past_the_budget.md).
- **Showed:** a backup began again whenever clients wrote half of an owner's budget meanwhile, and never finished.
- **Cause:** a snapshot needed every memtable since its time, and the limit dropped them.
- **Fix:** a [kept snapshot](backup_loses_its_snapshot.md) is written to segments before a flush passes it, and needs no memtable after that. A scan
  that was planned earlier borrows the few that it names, within half of the limit. Beyond that it fails with `58000`, and can be planned again.
  Lists of segments that no snapshot can read any more are dropped, where one old pin used to keep them all.
- **Cost:** as there.
- **Test:** `crates/tablet/tests/owner/kept.rs`, and `tests/faults/long/backup_starves_beside_writes.py`.
