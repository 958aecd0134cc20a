# An overflowing frame took in NaN

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** 1e308 with `1e308 FOLLOWING` had the rows that are NaN in its frame.
- **Cause:** an edge that overflowed lay beyond every value.
- **Fix:** a float's becomes an infinity.
- **Cost:** none.
- **Test:** `tests/faults/fixed/overflowing_frame_takes_in_nan.py`.
