# An index on nullif depended on the time zone

- **Found by** a model that tested clients and ordinary SQL.
- **Showed:** a session in another zone missed rows through an index on `nullif(a_date, a_timestamptz)`.
- **Cause:** that step casts its argument itself, so the check for immutability saw no cast.
- **Fix:** it is not immutable if it compares a zoned time with another type. No query reads such an index that exists.
- **Cost:** none.
- **Test:** `tests/faults/fixed/nullif_index_depends_on_time_zone.py`.
