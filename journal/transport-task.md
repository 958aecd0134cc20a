# One task owns every connection

## The problem

A leased update is several small calls between nodes, so the transport's cost per call bounds the main job. The same
code must also keep about 1,000 idle connections a node cheap, take data from low-priority query threads without letting
them block renewals, and run under a seeded simulator.

## Options

The first two were argued. QUIC and a thread for the transport were built, measured and removed.

| Option | Against it |
|---|---|
| A reader and a writer task for each connection, with shared state under a lock | The budget is node-wide, so the lock is too. A query thread at idle priority can be preempted while it holds that lock, and then renewals wait for it |
| HTTP/2 (h2) | Its connection window lets one stuck stream stall the rest, and it has no node-wide limit. An experiment before this code gave it a renewal p99 of 541 ms to 7.9 s with 64 senders into one node |
| QUIC (quinn) with stream priorities | See below |
| The same task on a thread of its own | See below |
| Lanes and credits with no budget | See [bulk-budget.md](bulk-budget.md) |
| **One task that owns every link and socket; handles only queue commands** | TLS for all peers runs on one thread |

## What it gives

Handlers run with no lock held, and a caller may hold its own, because `Net` never calls back. The task first
yielded between reading and writing, so that the tasks it woke added to the same writes. That made each hop cost a turn and
a half, so it now writes first. With `examples/calls.rs` (8 nodes, one thread each,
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

## QUIC

`72b0b39` added a flood peer over quinn 0.11: renewals on a stream of higher priority, 1 MiB stream windows, and no
budget. `d2011cb` removed it. Cells are renewal p99 in ms, from one 6 s run each, on a busy 32-core host under `chrt -r 1`.
Every case used at least 97% of its links.

| Link, queue | Ours | QUIC, cubic | QUIC, BBR |
|---|--:|--:|--:|
| 64 to 1; 100 Mbit/s, 5 ms | 6 | 1,789 | 4,193 |
| 64 to 1; 1 Gbit/s, 5 ms | 4 | 87 | 94 |
| 64 to 1; 1 Gbit/s, 500 ms | 4 | 1,319 | 99 |
| 1 to 64; 1 Gbit/s, 500 ms | 5 | 3,841 | 2,318 |
| All to all; 1 Gbit/s, 500 ms | 5 | 353 | 26 |

Ours is from the grid, where all to all used 93%. Priorities do not reach a queue that 64 connections share, so QUIC would
need the budget too. We did not build that pairing. It should win under loss, where TCP holds a renewal behind a lost bulk packet.

## A thread for the transport

In the lab's main job, writes took 22% of the core thread, about 20 µs each, since the lab's router and the peer's TCP run
inside the call. Reads took 5%, our code and rustls 9%, and AES 1% (ring already uses VAES). No read came back empty.
Under joins, encryption and copies cost 0.65 ns a byte, or 8% of a core at 1 Gbit/s each way.

So `0b4098b` let sockets, TLS and streams run on another thread, which handed the core thread one batch a turn and slept up
to 0.4 ms to gather writes. We expected a quarter more updates. On a quiet 32-core machine, in the lab at 1 Gbit/s:

| Saturated updates a second | On the core thread | On its own |
|---|--:|--:|
| 16 nodes, three runs of 3 s | 25,100 to 28,600 | 22,400 to 25,900 |
| 8 nodes with session threads, one run | 37,200 | 32,500 |
| The same, beside joins | 27,400 | 23,000 |

`002a78e` removed it. We put the loss down to more wake-ups and to messages that cross cores, but did not confirm that.
It was not tried with a machine for each node. A record layer of our own, in place of rustls's copies, was argued and
dropped: about 2% of a core does not pay for hand-written cryptographic framing.

What did help was fewer packets. With shares of 60 kB, and links that batch 40 segments in place of 11, an all-to-all flood at
1 Gbit/s sent 53% fewer packets, and a node's share of a core fell from 64% to 47% (one run each, on a busy host).

## Wrong guesses

- The credit pool first counted only streams that had borrowed from it. Once it was empty, a new stream could never
  borrow, so nobody's share shrank for it. A unit test caught that.
- Streams first took turns frame by frame. With 448 streams on a slow link, no 64 KiB message finished for six seconds,
  though the link was busy. Now a turn lasts one message.
- Lanes order bytes, not the runtime's tasks. When thousands of sessions wake at once, a renewal waits its turn behind
  them at each hop, and so does this task. `lab run paused-holder` shows it.
