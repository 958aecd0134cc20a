# `CREATE TABLE AS` set `FOUND`

- **Found by** a model that tested functions and triggers.
- **Showed:** a function reported a withdrawal that had not happened.
- **Cause:** any written statement with a count set it.
- **Fix:** a definition sets only `ROW_COUNT`.
- **Cost:** None.
- **Test:** `tests/faults/fixed/create_table_as_overwrites_found.py`.
