# A dropped column took a view of the whole row along

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `DROP COLUMN .. CASCADE` dropped a view that had only `to_jsonb(t)`.
- **Cause:** a whole row counted as using every column.
- **Fix:** only a field that is taken from it does, unless the view gives rows as values or counts on its tables' widths.
- **Cost:** Views that an earlier release made still depend on every column, until they are replaced.
- **Test:** `tests/faults/fixed/dropped_column_takes_view_of_whole_row.py`. Its siblings are in `tests/clients/test_differential_meanings.py`.
