# A read beside a retried acquire left the first try in charge

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** two tries of `SELECT n, lease_acquire(.., request_id => ..) FROM t` read the same `n`, and both went on to save `n + 1`.
- **Cause:** a lease that is found by name is taken over at its first use. Neither check of a statement's grants counted as a use.
- **Fix:** both take the lease over before they look. An acquire that shows nothing of its rows still leaves the user alone.
- **Cost:** the takeover's two rounds come a statement earlier. An abandoned try of such a statement can disown its retry if its node has not
  heard of the hang-up, as one that is followed by a read always could.
- **Test:** `lease_users.story`, and `tests/faults/fixed/read_beside_named_acquire_takes_nothing_over.py`.
