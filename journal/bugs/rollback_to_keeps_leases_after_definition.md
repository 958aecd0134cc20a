# `ROLLBACK TO` kept its leases after a change of definition

- **Found by** a model that tested savepoints.
- **Showed:** a job stayed hidden from other workers, once its transaction had made a temporary table.
- **Cause:** giving up was ruled out for all such transactions, and for those with loads. But only the catalog's leases outlast what is undone.
  Also, the bar on readers had the token of the table's lock, so `LOCK .. EXCLUSIVE; SAVEPOINT; LOCK; ROLLBACK TO` left it.
- **Fix:** only the catalog's leases stay, and a bar has a token of its own.
- **Cost:** a round for such a `ROLLBACK TO`.
- **Test:** `tests/faults/fixed/rollback_to_keeps_leases_after_definition.py`, `large_changes_hold_only_their_own_values.py`, and `exact_locks.story`.
