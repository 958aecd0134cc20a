# Result columns named no table

- **Found by** a model that tested clients and connectors.
- **Showed:** JDBC said that a serial key was nullable and had no table, and `updateRow()` failed.
- **Cause:** RowDescription gave zeros for each column's relation and number.
- **Fix:** the binder notes where each column comes from. System tables' columns still have none.
- **Test:** `tests/faults/fixed/result_columns_name_no_table.py`.
