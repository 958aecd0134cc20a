# A load passed a table lock that its owner forgot

- **Found by** a model that tested loads.
- **Showed:** a load lost its anchor, a migration locked the table, the owner died, and the load committed unconverted rows.
- **Cause:** a table lock's end was logged only for a planned move, and a merge dropped it too. A new owner assumed a lock, but loads, and statements that cannot start again, ignore assumptions.
- **Fix:** an owner logs that a lock is held as soon as it hears of it, and later its end. Checkpoints and merges keep that. A lock that was still held ends at the takeover.
  A load also compares that time with its anchor's grant, and not with its later notice. That gap is known only from reading.
- **Cost:** a lock that writes nothing waits for a save at its commit, and so does `setval` under a lock. Until version 5 is active nothing is logged, and the bug remains.
- **Test:** `tests/faults/fixed/load_passes_lock_table_that_owner_forgot.py`, and `crates/tablet/tests/owner/table_locks.rs`.
