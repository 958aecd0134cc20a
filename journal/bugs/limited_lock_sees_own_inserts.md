# An insert's limited, locking source saw the insert's rows

- **Found by** a model that tested transactions.
- **Showed:** `INSERT .. SELECT .. JOIN .. LIMIT 40 FOR UPDATE` saved wrong rows from the 17th on, if it was an upsert into the locked table or called `currval`.
- **Cause:** such a source asks a shortcut for a few rows, and again for more. Lookups show the statement's own writes, and only the first run checked that there were none.
- **Fix:** every run checks. After a write the rest comes from the engine, whose view is from before the statement.
- **Test:** `tests/faults/fixed/limited_lock_sees_own_inserts.py`.
