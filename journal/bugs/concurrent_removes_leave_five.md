# Two removals at once left five nodes

- **Found by** a model that tested the operator's tools.
- **How it showed.** With one of eight down, two `remove` commands at the same moment were both accepted, and no segment
  could be written.
- **Cause.** Only the asking node counted the nodes that were up. The leader counted those that were down too.
- **Fix.** The leader makes the same check.
- **Cost.** None.
- **Test.** `removals_at_once_do_not_count_on_a_node_that_is_down` in `crates/control/tests/plane/removal.rs`.
