# Leases and arriving commits were outside an owner's budget

- **Found by** a model that tested memory.
- **Showed:** eight sessions took leases until nodes held several times their budget. Large commits from all gateways did the same while they arrived.
- **Cause:** an owner counted a write only at its first step, when all of it was in memory, and did not count leases at all.
- **Fix:** the transport asks for room when the first piece of a write comes, keeps it until the answer, and passes over a write that gets none.
  Each tablet charges its leases to one account, which may grow as a session's may. Counting only the owner's 650 bytes a lease was not enough: nodes reached 565 MiB
  on a budget of 256, since each of eight stores keeps about 130 bytes more. The owner is charged for those too.
- **Cost:** a budget of 256 MiB takes about 120,000 explicit leases a node. A large transaction counts at its owner as well as its gateway. A write
  that is sent again after a failover, and then finds no room, ends in `40003`.
- **Test:** `crates/tablet/tests/budget.rs`; `a_call_has_its_room_until_it_is_answered_and_one_without_is_passed_over` in
  `crates/mux/tests/own_traffic.rs`; `tests/faults/long/owner_past_its_budget.py`, and
  `commits_arrive_past_the_budget.py` beside it, whose owner peaks at 148 MiB in place of 647.
