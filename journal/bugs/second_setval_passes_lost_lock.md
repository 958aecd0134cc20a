# A second `setval` passed the loss of its lock

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** a transaction that had lost its table locks since its first `setval` wound another sequence back, and a serial value was repeated. So did one
  whose `ALTER TABLE` a savepoint had taken back.
- **Cause:** each lock was checked only once, and a change counted only while its layout was due to be saved.
- **Fix:** every `setval` checks all the tables that its transaction has locked or changed, but for those that it created. It does so while it holds the
  counter's lease, so nobody can draw between the check and the write.
- **Cost:** a round at each such `setval`, with a request to every tablet of those tables. Draws from that sequence wait for it.
- **Test:** `table_locks.story`, and `tests/faults/fixed/second_setval_passes_lost_lock.py`.
