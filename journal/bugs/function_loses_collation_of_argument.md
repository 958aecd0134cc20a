# A function lost its arguments' collation

- **Found by** a model that tested functions and triggers.
- **Showed:** `lower(x)` in a body folded `É` for a column that is `COLLATE "C"`.
- **Cause:** parameters had only a type.
- **Fix:** parameters, variables and the result take the call's collation, inlined or not. `%TYPE`, a domain and a table's fields keep their own. A call in an index, a check, a generated column or a trigger's condition goes on computing what it did, since rows and entries hold that. A new one whose result would differ fails with `0A000`.
- **Cost:** A query with such a call no longer matches an old index on it. The fields of a plain `record` still have the database's collation.
- **Test:** `tests/faults/fixed/function_loses_collation_of_argument.py`, `tests/clients/routine_scripts.txt`.
