# A whole row takes column aliases (open)

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `row_to_json(x)` over `items x(p, q)` had the keys `p` and `q`, where PostgreSQL has the table's own.
- **Cause:** a whole row's fields are named after those in scope.
- **Tried, and undone** (070f561f): giving them their declared names. That [broke stored views](old_view_of_aliased_row_breaks.md), which is worse. Views of 0.4.0 would have to be marked first.
- **Test:** `tests/faults/open/whole_row_takes_column_aliases.py`.
