# `RETURNING` claimed the deleted job

- **Found by** a model that tested cursors and locks.
- **Showed:** a `SKIP LOCKED` subquery in a `DELETE`'s `RETURNING` gave the row that was being deleted.
- **Cause:** every locking subquery in an expression ran first.
- **Fix:** one in `RETURNING` that reads the changed table runs after the write, and passes over its rows.
- **Cost:** its value is joined, and no longer a parameter.
- **Test:** `returning_claims_the_deleted_job.py`.
