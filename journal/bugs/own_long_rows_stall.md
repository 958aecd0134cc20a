# A node's large messages to itself stalled

- **Found by** a model that tested the transport.
- **How it showed:** After bulk traffic on busy cores, a lookup of a row of 1 MB through its owner took 5 to 28 s, and holders lost their leases.
- **Cause:** A node with long turns writes twice in each. The first write handed its link to itself a grant, and the second cleared the link's mark before the budgets had heard of the grant.
- **Fix:** The budgets are told again between the two writes.
- **Cost:** None that could be seen.
- **Test:** `a_node_whose_turns_were_long_still_sends_itself_large_messages` in `crates/mux/tests/own_traffic.rs`.
