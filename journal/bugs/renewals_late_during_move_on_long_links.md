# Renewals were late during a move on long links

- **Found by** a model that tested [renewals_wait_for_a_move](renewals_wait_for_a_move.md).
- **Showed:** with round trips of 60 ms, draining an owner gave renewals a p99 of 242 to 591 ms.
- **Cause:** the last owner asked the leader whether the map still named its log, and the leader asked the voters. That second trip went through Raft, which was busy replacing the drained voter.
- **Fix:** where round trips take over 10 ms, the owner also asks the leader for its version and the voters for their votes, all at once (`control/src/raft/roll_call.rs`). Three runs at a load average of 100 gave 151 to 194 ms.
- **Why it is safe:** a successor serves only once it has a map that names its log, and only a leader gives out maps. If most voters still have that leader's vote, no later one was elected before the renewal arrived.
  The leader names the voters, both old and new. A restarted voter does not answer until its vote is at its floor.
- **Cost:** five more messages for each batch of renewals during a move, on such links. It needs version 5.
- **Test:** `tests/faults/long/renewals_late_during_move_on_long_links.py`, and `plane urgency::catching_up`.
