# Requests waited for ever at a tablet that was out of service

- **Found by** a model that tested the known bugs.
- **Showed.** With too few stores for a successor's log, a read neither answered nor failed. So did a write that was in a log which could not be saved, as on three full disks.
- **Cause.** A gateway gave up only on an owner that it could not reach. One that held the request looked like a wait for a lease, which has no limit.
- **Fix.** A request that has waited 10 s asks the owner every 5 s whether the tablet works. If it has not for 10 s, the request fails with the cause: `58000`,
  `53100` for full disks, or `40003` if it may yet be saved. A tablet whose stores are up, and may only be slow, gets two minutes.
- **Cost.** A timer for each request, and a small call every 5 s for each long wait.
- **Tests.** `crates/sim/tests/nodes/outages.rs`, and `tests/faults/fixed/read_without_owner_waits_for_ever.py`.
