# A batch of updates leased a row before an earlier value

- **Found by** a model that tested the first fix that was tried for [batch_of_inserts_reorders_locks](batch_of_inserts_reorders_locks.md).
- **Showed:** a needless `40P01`, if an update that sets a unique value or a new key is followed by one of another row.
- **Cause:** later rows are leased ahead while the earlier statements' values are still owed.
- **Fix:** as for inserts.
- **Cost:** none of its own.
- **Test:** `tests/faults/fixed/batch_of_updates_leases_row_before_value.py`.
