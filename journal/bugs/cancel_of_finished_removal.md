# A finished removal seemed to be cancelled

- **Found by** a model that tested the operator's tools.
- **How it showed.** `drain --cancel` of a removed node said that it takes work again.
- **Cause.** The leader checked only that it knew the id.
- **Fix.** It refuses to drain or take back a removed node.
- **Cost.** None.
- **Test.** `a_removed_node_can_be_neither_drained_nor_taken_back` in `crates/control/tests/plane/removal.rs`.
