# Dead nodes were shown as up while there was no leader

- **Found by** a model that tested the known bugs.
- **Showed.** `status --json` and `leasegrid.nodes` gave the states from before the outage.
- **Cause.** Both read the node's copy of the map, which only a leader changes.
- **Fix.** Without a leader's answer, every state but `removed` is `unknown`, as in the console and the metrics.
- **Cost.** A read of `leasegrid.nodes` takes a round trip to the leader, or 4 s if there is none.
- **Test.** `tests/faults/fixed/stale_states_without_leader.py`.
