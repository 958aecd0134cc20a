# A failed `DISCARD ALL` left its session to the next client

- **Found by** a model that tested connection pools.
- **Showed:** it failed in a read-only session with a temporary table. pgbouncer ignored that, and its next client had the table, the
  settings and an advisory lock.
- **Cause:** dropping temporary tables counted as a write, and any failure reset nothing.
- **Fix:** as in PostgreSQL, `DISCARD` may drop them in a read-only transaction. If `DISCARD ALL` fails once it has begun, the connection
  ends.
- **Cost:** none.
- **Test:** `tests/faults/fixed/failed_discard_leaves_session_to_next_client.py`, and `failed_discard_keeps_connection.py` beside it.
