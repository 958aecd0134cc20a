# A function's one value became a row

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** with `unnest(..) t(tag)`, `INSERT .. SELECT t` saved `(a)` for `a`.
- **Cause:** only `json_array_elements` had a special case for its name.
- **Fix:** any function of one value stands for that value. The special case is gone.
- **Cost:** A stored view that relies on the row, as by `row_to_json(t)`, fails, as it would in PostgreSQL. The changelog says so.
- **Test:** `tests/faults/fixed/alias_of_scalar_function_is_a_row.py`. Its siblings are in `tests/clients/test_differential_meanings.py`.
