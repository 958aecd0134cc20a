# A grouped whole row failed under an outer join

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `42803` about a column `found`.
- **Cause:** a table's key did not determine its witness column.
- **Fix:** it does.
- **Cost:** None.
- **Test:** `tests/faults/fixed/grouped_outer_row_fails_on_found.py`. Its siblings are in `tests/clients/test_differential_meanings.py`.
