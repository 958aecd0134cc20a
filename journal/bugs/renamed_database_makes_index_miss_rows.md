# An index on current_database() missed rows

- **Found by** a model that tested indexes.
- **Showed:** after the database was renamed, a query through the index missed its row.
- **Cause:** the call was a constant by the time that immutability was checked.
- **Fix:** the binder notes that it has made such a constant. See `index_on_enum_last_misses_rows.md` for indexes that exist.
- **Cost:** none.
- **Test:** `tests/faults/fixed/renamed_database_makes_index_miss_rows.py`.
