# An `AFTER` trigger's condition missed its own row

- **Found by** a model that tested functions and triggers.
- **Showed:** a volatile function in `WHEN` did not see the row, so the trigger fired for the wrong ones.
- **Cause:** each kind of write tested the conditions itself, and before it wrote.
- **Fix:** `write` queues the `AFTER` triggers once it has buffered its rows.
- **Cost:** none.
- **Test:** `after_trigger_condition_misses_its_row.py`.
