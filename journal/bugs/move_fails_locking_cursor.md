# A move failed a locking cursor

- **Found by** a model that read the code of locks.
- **Showed:** a needless `40001` at READ COMMITTED, for an updated row.
- **Cause:** a new owner assumed that any key had changed.
- **Fix:** a move, split or merge passes on the time of the last changed key, the undecided writers that may change one, and the latest deletes, refills and writes that key shares follow.
  Deletes go too, since a key may be filled again at the heir. Past 16 KiB of each, about a thousand short keys, older ones count for every key.
- **Cost:** up to 48 KiB in a handover, and each tablet remembers up to 1,024 deleted keys. It starts at `finalize`.
- **Test:** `tests/faults/fixed/move_fails_locking_cursor.py`, `move_keeps_history_of_keys.py`, and the generated rivals, which no longer tolerate it.
