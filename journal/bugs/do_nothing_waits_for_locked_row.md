# `DO NOTHING` waited for a row that was only locked

- **Found by** a model that tested locks against PostgreSQL 18.
- **Showed:** an insert of a job that a worker had `FOR UPDATE` waited for that worker.
- **Cause:** owners hear of writes only at the commit, so a holder that may be deleting the row looked like any other.
- **Fix:** the owner names the holders (`Claimants`), and their gateways say whether they have written that key (`Unwritten`). If none has and the row is there, it is skipped without a lease.
  A one-row insert at its owner asks only once it has waited 20 ms. Trying `NOWAIT` first was rejected: that makes a slow owner's outcome unknown.
- **Cost:** a round for a `DO NOTHING` on the primary key that does not run at its owner. A gateway keeps a hash of each key that a transaction buffers.
  An `INSERT` without the clause still waits before it fails.
- **Test:** `tests/faults/fixed/do_nothing_waits_for_locked_row.py`, and `exact_locks.story`.
