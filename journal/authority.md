# What confirming every answer costs

An owner may have been deposed without knowing it, so an answer that writes nothing still needs authority. We built
both ways to get it.

- **Confirmations.** After the request arrives, three stores say that the epoch is unsealed. One is the owner's own,
  so it is one round trip to two peers, shared by all requests that wait.
- **A timed owner lease** (commit `e589ed1`). A confirmation is trusted for 200 ms and renewed at half time. A
  successor waits 200 ms after sealing, unless the tablet was handed over.

Eight nodes and pgbench (`-M prepared`) shared one 8-core AMD EPYC virtual machine, with 100,000 rows and uniform
keys. The builds ran alternately three times. Figures are medians, with the range in brackets.

| | Confirmations | Timed lease |
|---|---|---|
| Point read, one client | 0.65 ms (0.58–0.71) | 0.39 ms (0.32–0.49) |
| Point reads a second, 128 clients | 49,600 (43,100–51,000) | 68,300 (67,500–70,600) |
| Server CPU for each | 99 µs | 73 µs |
| `FOR UPDATE` transaction, one client | 2.7 ms (2.5–3.2) | 3.7 ms (2.5–4.3) |
| Those transactions a second, 128 clients | 6,870 (6,150–6,870) | 6,960 (6,590–7,470) |

So confirmations cost a pure read workload 27% of its throughput, and a lone read 0.26 ms. On the leased update the
difference is lost in the noise, as the fsync round dominates. A first attempt on a shared machine varied tenfold
between runs and showed nothing.

We kept confirmations. The timed lease would make fresh reads and single grants depend on clock rates, and would
add 200 ms to a takeover that must fit in 500. On a network with a longer round trip the gap would be wider; we did
not measure that.
