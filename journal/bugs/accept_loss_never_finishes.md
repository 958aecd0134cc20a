# `accept-loss` never finished for storage that no table names

- **Found by** a model that tested control.
- **How it showed.** A `CREATE TABLE` was under way on a lost node. Every run asked to be run again, and `status` stayed unhealthy.
- **Cause.** Only a `REINDEX` ended a loss, and no table named this storage. Nothing else changed the catalog, which is what deletes abandoned storage.
- **Fix.** If such storage has a loss, the node commits a change that leaves the catalog as it was: it creates and drops a view.
- **Cost.** None.
- **Test.** `tests/faults/fixed/accept_loss_never_finishes.py`.
