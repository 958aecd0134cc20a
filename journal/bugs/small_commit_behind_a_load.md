# A small commit waited behind a load, and lost its lease

- **Found by** a model that tested the transport.
- **Showed:** at 100 Mbit/s, a commit of one row waited over five seconds behind another session's `COPY` to the same owner, and failed with `55L01`.
- **Cause:** calls of one type left in order.
- **Fix:** `Commit`, `Prepare`, `Apply` and `Acquire` are independent calls. Nothing rested on their order. Writes of different sessions are ordered by
  leases. A session waits for each answer, and after an unknown outcome takes its lease over before it writes again. `settled_below` never passes
  a request that is awaited. A cancellation is a notification, which still follows every earlier call.
- **Cost:** up to four large writes can be arriving from one gateway at once. [The budget](owner_past_its_budget.md) counts them.
- **Test:** `a_small_commit_overtakes_a_large_one_to_the_same_owner` in `crates/tablet/tests/owner/crowds.rs`;
  `tests/faults/long/small_commit_behind_a_load.py`.
