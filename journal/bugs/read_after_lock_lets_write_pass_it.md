# A read just after a table lock let the next write pass it

- **Found by** a model that tested the fixes to table locks.
- **Showed:** after `LOCK source; UPDATE`, another transaction read `source`, copied from it without waiting, and saved the old row.
- **Cause:** a write passes a lock that came after its transaction's first read. That read was timed before the gateway had heard the owner's clock.
- **Fix:** it is timed when the read has returned.
- **Test:** `tests/faults/fixed/read_after_lock_lets_write_pass_it.py`.
