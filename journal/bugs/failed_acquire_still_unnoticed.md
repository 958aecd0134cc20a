# Some writes behind a failed acquire were still saved

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** behind an `EXECUTE` with a quoted name or a comment, and for any `TRUNCATE`.
- **Cause:** the name was taken from the words of the text, and only writes of rows were checked.
- **Fix:** the parser finds the name, and changes to a whole table are refused too.
- **Cost:** none.
- **Test:** `tests/faults/fixed/failed_acquire_still_unnoticed.py`.
