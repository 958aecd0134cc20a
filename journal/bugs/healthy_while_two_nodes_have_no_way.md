# `status` was healthy while two nodes had no way to each other

- **Found by** a model that tested the core with 11 of 28 links cut.
- **Showed.** Writes through two nodes timed out. In 14 random choices of 11 links, writes failed in just the two that left a pair without a common neighbour.
- **Cause.** A detour has one relay, so such a pair has none. The brief allows writes to wait then. But `status` asked only what the leader could reach.
- **Fix.** Each node notes the peers that it failed to dial. For `status` it tries them again, and those that stay silent, yet answer the leader, are a problem (`control/src/reach.rs`).
- **What remains.** Those writes still wait. A pair that has not yet tried to connect is not known to be cut.
- **Cost.** One more question to each node for `status`, from version 5, and up to 750 ms while such a pair exists.
- **Test.** `tests/faults/fixed/healthy_while_two_nodes_have_no_way.py`.
