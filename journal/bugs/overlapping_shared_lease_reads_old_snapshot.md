# A read under an overlapping shared lease used an old snapshot

- **Found by** a model that tested cursors under leases.
- **Showed:** REPEATABLE READ gave a row from before the second lease's grant.
- **Cause:** a shared lease that overlaps an attached one is kept beside it, where the checks of snapshots, cursors and writes did not look.
- **Fix:** they use `Leases::in_use` and `in_use_on`, which cover both.
- **Cost:** none.
- **Test:** `tests/faults/fixed/overlapping_shared_lease_reads_old_snapshot.py`, and `cursors_and_leases.story`.
