# A whole row took column aliases

- **Found by** a model that tested queries.
- **Showed:** `row_to_json` had the aliases as keys.
- **Cause:** aliases replaced the only name that a field had.
- **Fix:** fields of tables and views also keep their declared names.
- **Cost:** none.
- **Test:** `tests/faults/fixed/whole_row_takes_column_aliases.py`.
