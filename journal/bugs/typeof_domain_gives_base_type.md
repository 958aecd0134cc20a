# pg_typeof gave a domain's base type

- **Found by** a model that tested clients and catalogs.
- **Showed:** `text` for a column of the domain `email`.
- **Cause:** a bound value has only its base type.
- **Fix:** the binder answers for a table's column and for a cast, from what was written.
- **Cost:** none. Other values still show the base type: the column of a view or a subquery, a variable, a function's result. So do all in a check, an index or a generated column, whose stored values must hold. Carrying domains in every type would end that.
- **Test:** `tests/faults/fixed/typeof_domain_gives_base_type.py`, and `tests/clients/test_differential_types.py`.
