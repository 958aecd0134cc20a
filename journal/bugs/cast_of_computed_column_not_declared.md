# `CREATE TABLE AS` dropped a declared precision

- **Found by** a model that tested the fix of `create_table_as_rounds_later_writes`.
- **Showed:** `total::numeric(20,2)` over a subquery's `price * qty` made a plain `numeric` column. Aggregates, window functions and arrays did the same.
- **Cause:** a cast that changed nothing was dropped from any column, also from one whose precision had only been worked out.
- **Fix:** it is dropped only from a stored table's column.
- **Cost:** none known.
- **Test:** `tests/faults/fixed/cast_of_computed_column_not_declared.py`, and the end of `modifiers.slt`.
