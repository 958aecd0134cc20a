# A child failed while its parent was being added under `LOCK TABLE`

- **Found by** the generated rivals.
- **Showed:** `23503` at once, where PostgreSQL waits for the lock.
- **Cause:** a reference to a unique key looks in its index first, and leased nothing if it found no entry.
- **Fix:** it then shares the table's empty key, and looks again.
- **Cost:** two rounds before that error.
- **Test:** `exact_locks.story`.
