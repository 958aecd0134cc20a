# Joins kept a long queue on links under 4 Mbit/s

- **Found by** a model that tested the transport.
- **How it showed:** On links of 3 Mbit/s, three joins raised the p99 of renewals to between 287 and 533 ms.
- **Cause:** The budget never fell under 4 Mbit/s times the measured queue, so that another program could not starve bulk. On a slower link, the node's own queue therefore raised its budget.
- **Fix:** That floor is now 400 kbit/s. This moves the threshold, since a node cannot tell its own queue from that of others: a link needs about 1 Mbit/s for each node.
- **Cost:** Behind another program's full, deep queue, bulk may be ten times slower.
- **Test:** `a_thin_link_keeps_no_long_queue_of_its_own` in `crates/mux/src/limit.rs`.
