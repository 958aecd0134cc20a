# `ROLLBACK TO` failed for a silent owner

- **Found by** a model that tested the fixes to view leases, table locks and savepoints.
- **Showed:** after a statement timed out on a paused owner, `ROLLBACK TO` failed too, and the savepoint was gone.
- **Cause:** it had to hear the answer to `GiveUp`. A late one could have ended a lease that the transaction had asked for again, since that keeps its first token.
- **Fix:** an owner ignores a `GiveUp` once a later request has been served by an older lease. So `ROLLBACK TO` waits a second, and goes on without the answer.
- **Rejected:** repeating the request in the background. A tablet's next owner would not know which leases were asked for again.
- **Cost:** an owner that was silent may keep those leases until the transaction ends.
- **Test:** `tests/faults/fixed/rollback_to_fails_for_silent_owner.py`, and `giving_up_late_spares_a_claim_that_was_asked_for_again`.
