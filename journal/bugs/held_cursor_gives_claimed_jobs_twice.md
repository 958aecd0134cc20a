# A held cursor gave some jobs twice and others never

- **Found by** a model that tested cursors against PostgreSQL.
- **How it showed.** A cursor `WITH HOLD` claimed jobs by advisory locks. After an update of the first ten, those came again.
- **Cause.** It counted as brief, since it has no row limit, and so ran its shortcut again over the transaction's newer writes.
- **Fix.** A stream that is left open is never brief. And every origin now says whether it would see later writes: a shortcut that may run again is handed to the engine before any write.
- **Cost.** Such a cursor runs in the engine.
- **Test.** `tests/faults/fixed/held_cursor_gives_claimed_jobs_twice.py`.
