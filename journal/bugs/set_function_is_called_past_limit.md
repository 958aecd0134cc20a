# A set-returning function was called for rows past a limit

- **Found by** a model that compared calls with PostgreSQL's.
- **Showed:** `SELECT claim(id) FROM queues ORDER BY rank LIMIT 1` claimed from every queue.
- **Cause:** the sets were expanded after the sort, but the calls that give them stood beneath it.
- **Fix:** a volatile one moves above the sort too, unless that reads its result.
- **Cost:** none.
- **Test:** `tests/clients/test_call_order.py`.
