# `drain` of a node that was down failed, and took effect

- **Found by** a model that tested the operator's tools.
- **How it showed.** It exited with 1 and said that the node was not draining. The node drained when it returned.
- **Cause.** The command and the leader followed a drain only while the node was up.
- **Fix.** Both follow it while the node is down too. It ends when the node's shards have been rebuilt elsewhere.
- **Cost.** The command waits for that rebuild.
- **Test.** `the_drain_of_a_node_that_is_down_ends_too` in `crates/control/tests/plane/removal.rs`.
