# A transaction that could only fail went on waiting, and holding rows

- **Found by** a model that traced long stalls.
- **Showed:** it lost a lease with its owner while it waited for another row. Its other rows stayed taken for as long as that one did.
- **Cause:** keep-alives have no answer, and a wait watched only its own request.
- **Fix:** once one of its tablets has a new epoch, or its node has stalled, the gateway's tick has a waiting transaction check its leases (`crates/txn/src/doom.rs`).
  That covers waits for rows, keys, tables and advisory locks.
- **Cost:** no request unless that happens. A transaction that has leases notes its waker at each wait.
- **Left:** a wait in `lease_acquire`.
- **Test:** `tests/faults/fixed/doomed_waiter_holds_up_others.py`.
