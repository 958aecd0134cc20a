# `DO NOTHING` failed on a deleted row that was locked

- **Found by** a model that tested the fix which brought it in.
- **Showed:** a needless `40001` at REPEATABLE READ.
- **Cause:** the look for rows that are only locked failed on one that had changed.
- **Fix:** such a key takes the usual way.
- **Cost:** None.
- **Test:** `tests/faults/fixed/do_nothing_fails_on_locked_deleted_row.py`.
