# A batch of updates leases a row before an earlier value (open)

- **Found by** a model that tested the fix that was tried for [batch_of_inserts_reorders_locks](batch_of_inserts_reorders_locks.md). 0.2.0 has it too.
- **Shows:** a needless `40P01`, if an update that sets a unique value or a new key is followed by one of another row.
- **Cause:** later rows are leased ahead while the earlier statements' values are still owed.
- **No fix was tried,** since it would have the cost that undid the one for inserts.
- **Test:** `tests/faults/open/batch_of_updates_leases_row_before_value.py`.
