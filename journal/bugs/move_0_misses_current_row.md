# `MOVE 0` reported 0 on a row

- **Found by** a model that read the code.
- **Showed:** `MOVE 0`, where PostgreSQL says `MOVE 1`.
- **Cause:** a cursor did not know whether it was on a row.
- **Fix:** it does.
- **Cost:** none.
- **Test:** `tests/clients/test_differential_state.py`.
