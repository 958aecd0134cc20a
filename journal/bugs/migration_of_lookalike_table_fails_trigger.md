# A migration of a twin table failed a trigger

- **Found by** a model that tested the fixes of rights and row variables.
- **Showed:** `40001` when another table with the same columns was altered. No release had this.
- **Cause:** row types were compared only by their fields.
- **Fix:** a type that the call has declared through an unchanged table passes.
- **Cost:** None.
- **Test:** `tests/faults/fixed/migration_of_lookalike_table_fails_trigger.py`.
