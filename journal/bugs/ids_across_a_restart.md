# A new run could draw its last run's ids

**Found by** reading: [cluster-time.md](../cluster-time.md) names the margin. A test on a paused clock then showed it.

**How it showed.** A run that had heard a clock leap drew ids up to 4 s ahead of the pace. The next run began 3 s ahead, unless the one peer that it asked
had heard them. An id that it drew again would be taken for the earlier request, transaction or keyless row.

**Fix.** Every request carries its sender's clock. So before a node takes clients, the leader asks all live nodes for theirs, and the node passes the highest.

**What is left.** An id that only nodes which are now dead or silent have heard still rests on the margin, until their tablets open elsewhere.

**Cost.** One call from the leader to each node for each batch of joins. A start takes half a second longer while a node that counts as up is silent.

**Test.** `a_new_run_draws_no_id_that_a_live_node_has_heard_from_the_last` in `crates/control/tests/plane/history.rs`.
