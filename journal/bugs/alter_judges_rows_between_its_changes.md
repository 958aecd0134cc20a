# `ALTER TABLE` judged rows between its changes

- **Found by** a model that tested migrations against PostgreSQL.
- **Showed:** rescaling two columns failed a `CHECK` that held before and after. `USING` could not read a column that the statement dropped, nor a new column's `CHECK` a later one.
- **Cause:** each change ran to its end, with a copy of the table for each new type.
- **Fix:** one copy makes all new types from the old row. A column that a conversion reads is dropped after it, but its constraints before, and new columns' constraints follow all the columns.
- **Tests:** `tests/faults/fixed/alter_judges_rows_between_its_changes.py`, `crates/leasegrid/tests/sql/alter_together.slt`.
