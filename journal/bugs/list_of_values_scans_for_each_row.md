# A list made from `VALUES` scanned a table for each row

- **Found by** a model that tested the fixes to subqueries.
- **Showed:** `ARRAY(SELECT x FROM (VALUES (id), (-id)) v (x) WHERE x IN (SELECT id + 0 FROM t))` over 60,000 rows took minutes.
- **Cause:** a subquery with several rows of `VALUES` that read the outer row could not be answered for many rows at once.
- **Fix** (`query/src/optimize/unnest.rs`): such rows become the items of arrays, which can. One with a column of arrays still runs for each row.
- **Test:** `tests/faults/fixed/list_of_values_scans_for_each_row.py` and `tests/clients/test_differential_branches.py`.
