# A view's whole row had invented names

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** after `ADD COLUMN` or `RENAME COLUMN`, a view's `to_jsonb(o)` had the key `unused_0`, or an old name.
- **Cause:** a view keeps its meaning by column aliases, which whole rows took.
- **Fix:** that of [whole_row_takes_column_aliases](whole_row_takes_column_aliases.md).
- **Cost:** None.
- **Test:** `tests/faults/fixed/view_of_whole_row_misnames_columns.py`. Its siblings are in `tests/clients/test_differential_meanings.py`.
