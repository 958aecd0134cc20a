# A query tested all rows before its function wrote

- **Found by** a model that tested functions and triggers.
- **Showed:** `SELECT book(id) .. WHERE has_free_seat()` booked five people into two seats.
- **Cause:** each step took a whole batch.
- **Fix:** a pipeline with a volatile call takes one row through all its steps.
- **Cost:** none in requests, unless it locks.
- **Test:** `query_tests_all_rows_before_its_function_writes.py`.
