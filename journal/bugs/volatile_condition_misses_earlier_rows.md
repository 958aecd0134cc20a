# A volatile condition missed a write's earlier rows

- **Found by** a model that tested functions and triggers.
- **Showed:** `UPDATE .. WHERE others_on_call(id) > 0` took the last doctor off call.
- **Cause:** a write tested all its rows before it changed any.
- **Fix:** it still finds them first, but tests, leases and writes each in turn.
- **Cost:** a round for each row that passes.
- **Test:** `volatile_condition_misses_earlier_rows.py`.
