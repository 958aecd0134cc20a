# `accept-loss` undid changes to the catalog without naming them

- **Found by** a model that reviewed the spare copies of the catalog.
- **Showed.** A `REVOKE`, a new password and a new view were acknowledged, and three lost disks took the catalog. `accept-loss` said that
  definitions and roles come back, and the revoked privilege was there again. So it went with a commit that was under way.
- **Cause.** The copies follow a commit, by up to 2 s or by as long as they cannot be written, and nothing else knew of it.
- **Fix.** Before a change commits, six nodes note its keys. `accept-loss` names each object that was noted for a version after the latest copy's.
  It does the same for a change that is rolled back with another tablet's log. It does not apply them, since they may have been refused.
  A full disk keeps its notes in memory and marks its file, and if it then restarts, `accept-loss` says that any change may be missing.
- **Cost.** One more round trip and fsync for each change to the catalog. A change fails with `58000` if six stores have not noted it in 20 s.
- **Tests.** `tests/faults/fixed/accept_loss_names_missed_grants.py`, `tests/faults/long/accept_loss_names_a_change_under_way.py`, and
  `tests/faults/long/full_disks_pass_for_copies.py` with `CATALOG=1`.
