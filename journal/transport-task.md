# One task owns every connection

## The problem

A leased update is several small calls between nodes, so the transport's cost per call bounds the main job. The same
code must also keep about 1,000 idle connections a node cheap, take data from low-priority query threads without letting
them block renewals, and run under a seeded simulator.

## Options

Only the one we chose was built. The others were argued.

| Option | Against it |
|---|---|
| A reader and a writer task for each connection, with shared state under a lock | The budget is node-wide, so the lock is too. A query thread at idle priority can be preempted while it holds that lock, and then renewals wait for it |
| HTTP/2 (h2) | Its connection window lets one stuck stream stall the rest, and it has no node-wide limit. An experiment before this code gave it a renewal p99 of 541 ms to 7.9 s with 64 senders into one node |
| QUIC (quinn) with stream priorities | In that experiment it broke 200 ms in five of eight 64-to-1 cases, and moved 0.5 GB a CPU-second against 1.1 to 1.7 for TCP with TLS. It would need the budget too. QUIC with the budget was not tried |
| Lanes and credits with no budget | See [bulk-budget.md](bulk-budget.md) |
| **One task that owns every link and socket; handles only queue commands** | TLS for all peers runs on one thread |

## What it gives

Handlers run with no lock held, and a caller may hold its own, because `Net` never calls back. After reading, the task
yields once, so that the tasks it woke add to the same writes. With `examples/calls.rs` (8 nodes, one thread each,
200-byte calls over TLS on loopback; a 32-core host with a load of 19 from other work):

| Callers a node | Calls a second | Each takes |
|---|---|---|
| 1 | 99,000 | 81 µs |
| 16 | 970,000 | 131 µs |
| 64 | 2,700,000 | 188 µs |
| 512 | 5,600,000 | 735 µs |

At 16 callers, 72% of the time was in the kernel, so we did not chase the two or three allocations a call. One thread
moves about 12 Gbit/s of bulk in one direction, which is the price of the choice.

The in-memory network replaces only the byte pipe. So simulations run the real tie-break, idle close, credits and
budget, and a node's messages to itself take the same frames, through a buffer.

## Wrong guesses

- The credit pool first counted only streams that had borrowed from it. Once it was empty, a new stream could never
  borrow, so nobody's share shrank for it. A unit test caught that.
- Streams first took turns frame by frame. With 448 streams on a slow link, no 64 KiB message finished for six seconds,
  though the link was busy. Now a turn lasts one message.
- Lanes order bytes, not the runtime's tasks. When thousands of sessions wake at once, a renewal waits its turn behind
  them at each hop, and so does this task. `lab run paused-holder` shows it.
