# A write with a volatile function in its `WHERE` took a round for each row

- **Found by** a model that tested the fixes to functions.
- **Showed:** 2,000 rows took 2.3 s, and 0.09 s on 0.6.0.
- **Cause:** each row was leased and written before the next was tested, in case the function looked.
- **Fix:** rows are tested ahead and leased together while the function only computes: see [the order of calls](../call-order.md).
- **Cost:** one call is begun twice if it does more.
- **Test:** `write_with_tested_rows_goes_row_by_row.py`.
