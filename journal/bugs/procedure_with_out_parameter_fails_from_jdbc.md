# JDBC could not call a procedure with an output

- **Found by** a model that tested clients and catalogs.
- **Showed:** `42883`.
- **Cause:** the driver sends an output as `void`, and such arguments were dropped, as they are for a function.
- **Fix:** in a `CALL` they stay, without a type.
- **Cost:** none.
- **Test:** `tests/faults/fixed/procedure_with_out_parameter_fails_from_jdbc.py`, and `tests/clients/Jdbc.java`.
