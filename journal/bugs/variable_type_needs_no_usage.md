# A variable's type needed no right to its schema

- **Found by** a model that tested rights.
- **Showed:** a block could declare a variable of an enum or a row type in a schema without `USAGE`.
- **Cause:** declarations are not bound as statements are.
- **Fix:** `Runner::shape` tests the schema.
- **Cost:** None.
- **Test:** `variables_keep_their_columns_rules` in `tests/clients/routine_scripts.txt`.
