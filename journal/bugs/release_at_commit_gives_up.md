# A release at COMMIT gave up in an outage

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** with the lease's tablet out of service for over 20 s, `COMMIT` succeeded and the key stayed taken for the whole term.
- **Cause:** the release was tried once.
- **Fix:** it goes on in the background until the tablet answers. It then spares a lease that has had a new user meanwhile. If the node itself dies,
  the lease still lasts its term.
- **Cost:** a client that finds the released lease again by its `request_id` just as the tablet returns may lose it before its first use, and gets `55L01`.
- **Test:** `a_late_release_spares_a_lease_that_has_a_new_user`, and `tests/faults/long/release_at_commit_gives_up.py`.
