# A whole row took column aliases

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `row_to_json(x)` over `items x(p, q)` had the keys `p` and `q`, where PostgreSQL has the table's own.
- **Cause:** a whole row's fields were named after those in scope.
- **Fix:** they have their declared names. A first try (070f561f) [broke stored views](old_view_of_aliased_row_breaks.md) that take a field by its alias. Now the binder
  remembers each whole row's aliases, and a field is found by either name.
- **Cost:** `(r).p` through a subquery is accepted, though PostgreSQL refuses it. The JSON of such a stored view gets the right keys, and so changes.
- **Test:** `tests/faults/fixed/whole_row_takes_column_aliases.py`. Its siblings are in `tests/clients/test_differential_meanings.py`.
