# A failed `lease_use` locked out the sole holder

- **Found by** a model that tested the fix in [failed_reacquire_revives_former_user](failed_reacquire_revives_former_user.md), which brought it in.
- **Showed:** `55L01` under a live lease that nobody else had used.
- **Cause:** the connection went back to its earlier identity, which it had itself replaced.
- **Fix:** it goes back only if another had been the user. Asking that costs a round trip, for `lease_use` of an attached lease.
- **Test:** `tests/faults/fixed/failed_statement_with_lease_use_locks_out_sole_holder.py`.
