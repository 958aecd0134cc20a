# JDBC's `{? = call ..}` passed its result as an argument

- **Found by** a model that used the real driver.
- **Showed:** `json_build_array` of 7 gave `[null, 7]`, and most functions failed.
- **Cause:** the driver sends the result as a first parameter of type `void`, which PostgreSQL drops.
- **Fix:** such arguments leave the tree before it is bound, so every kind of function is covered (`sql/src/syntax.rs`).
- **Test:** `tests/faults/fixed/jdbc_call_passes_its_result_as_argument.py`, `tests/clients/Jdbc.java`.
