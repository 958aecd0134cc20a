# A list of an array's items scanned a table for each row

- **Found by** a model that tested clients against PostgreSQL 18.
- **Showed:** `ARRAY(SELECT .. FROM unnest(ar) x WHERE x IN (SELECT ..))` over 60,000 rows had not ended after six minutes. It did obey `statement_timeout`.
- **Cause:** a join may mix the items, so the subquery was never answered for many rows at once.
- **Fix:** the items are numbered, and the list, or a limit, is sorted by that number.
- **Test:** `test_an_arrays_items_meet_a_table_at_once_and_keep_their_order` in `tests/clients/test_differential_orders.py`.
- **What is left:** the same over `VALUES` (`tests/faults/open/list_of_values_scans_for_each_row.py`).
