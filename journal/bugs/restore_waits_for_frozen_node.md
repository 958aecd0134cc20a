# `restore` waited for ever on a frozen node

- **Found by** a model that reviewed the known limits.
- **Showed:** with its node paused, it had not ended after two minutes, and its tables were half full.
- **Cause:** no limit on silence. One on its own statements would be wrong, since they may wait for a lease.
- **Fix:** it logs in to the node every 3 s, and gives up after two failures in a row. It then drops its tables through another node.
  It also tries a batch again after `53000`.
- **Cost:** those logins.
- **Test:** `tests/faults/long/restore_waits_for_frozen_node.py`, and `test_a_restore_waits_for_a_lease_but_not_for_a_frozen_node` in
  `tests/clients/test_restore.py`.
