# A lateral function missed earlier inserts

- **Found by** a model that tested functions and triggers.
- **Showed:** `INSERT .. SELECT` from `LATERAL next_number(id)`, or from a union of such calls, gave all rows one number.
- **Cause:** the calls were a stage, which ran for all rows first.
- **Fix:** they move up into the insert's own pipeline ([call-order](../call-order.md)).
- **Cost:** that insert goes row by row.
- **Test:** `lateral_function_misses_earlier_inserts.py`.
