# `ROLLBACK TO` kept its reads

- **Found by** a model that tested the fixes to view leases, table locks and savepoints, from reading.
- **Showed:** an undone query still failed the commit with `40001`, once its table had been locked and changed.
- **Cause:** the transaction's list of first reads did not go back to the savepoint.
- **Fix:** it does, on the same terms as [its views](rollback_to_keeps_its_views.md).
- **Cost:** each savepoint has a copy of the list.
- **Test:** `tests/faults/fixed/rollback_to_keeps_its_reads.py`.
