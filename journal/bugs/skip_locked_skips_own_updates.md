# SKIP LOCKED skipped its own transaction's updates

- **Found by** a model that tested job queues against PostgreSQL.
- **How it showed.** With a foreign key that refers to the table, a claim passed over the jobs that its transaction had just marked as ready.
- **Cause.** The owner compared the candidates' unsaved values with the saved rows, unless the transaction held them in the very mode that it asked for.
- **Fix.** No row is compared that the transaction keeps in any mode, since nobody else can have changed it.
- **Cost.** One more look at the lock table for each candidate.
- **Test.** `tests/faults/fixed/skip_locked_skips_own_updates.py`.
