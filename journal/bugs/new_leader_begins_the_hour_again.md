# Each new leader began the hour before a removal again

- **Found by** a model that read the manual against its promises.
- **Showed.** With a change of leader every hour, a dead node was never removed.
- **Cause.** Only the leader counted.
- **Fix.** Every node counts from its own map.
- **Cost.** A pass over the nodes at each change of one. A leader that has itself restarted counts from its start.
- **Test.** `a_new_leader_goes_on_counting_a_nodes_absence` in `crates/control/tests/plane/removal.rs`.
