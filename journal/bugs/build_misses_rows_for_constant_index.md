# An index on a constant missed the rows written during its build

- **Found by** a model that tested indexes.
- **Showed:** a table had 30,001 rows under `UNIQUE ((true))`.
- **Cause:** two snapshots were compared by the index's columns, and with none no row differs.
- **Fix:** a column of the key is always compared.
- **Cost:** one more column is read in that comparison.
- **Test:** `tests/faults/fixed/build_misses_rows_for_constant_index.py`.
