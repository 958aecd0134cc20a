# `ROLLBACK TO` kept its views

- **Found by** a model that tested the fixes to view leases, table locks and savepoints.
- **Showed:** an undone write from a view still held up the view's change, and an undone query of it still failed the commit with `40001`.
- **Cause:** all leases in the catalog's table stayed, and so did the transaction's list of the views that it had read.
- **Fix:** its later shared leases there end, and the list goes back to the savepoint. The client has seen an undone query's rows, but PostgreSQL ends that query's
  locks too, so no program can count on them. A SERIALIZABLE transaction keeps all.
- **Cost:** a round after an undone write from a view. The list stays while an earlier cursor is open, since it may have first run behind the savepoint.
- **Test:** `tests/faults/fixed/rollback_to_keeps_its_views.py`, and `savepoints.story`.
