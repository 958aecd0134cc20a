# Prefetching a few lines at a time

## The problem

An update took 345 µs of the nodes' CPU in a plain build, and 115 of the generator's. The goal was twice [the floor](roofline.md), or about 170.

**We saved about 3 to 5% of the sessions' threads and 1 to 3% of the generator.** The core thread is unchanged, and the goal is missed.

No function is large. These counts are from callgrind, for one gateway's sessions with 200 connections and a cache of 512 kB. Some logins are in them.

| For each update | |
|---|--:|
| Instructions | 109,000 |
| Calls | 2,400, of which 170 are `memcpy` |
| Allocations | 42, which take 4% of the instructions, or 6% with the allocator's upkeep |
| Misses of the nearest cache for code | 6,400 |
| Misses of the second cache for data, if nothing is prefetched | 1,070 |

In `perf`, the 50 hottest instructions had a quarter of those threads' time outside the kernel. The hottest of all were the prefetches themselves, at 5%. A session has about 130 lines,
and a core can wait for about two dozen, so the loop that asked for them stood still. Next came rustls's keys, whose addresses we did not know.

## What was tried

The build had PGO and thin LTO, on an idle 32-core Zen 3 machine: 8 nodes on loopback, 2 million shipments, 3,072 connections, saturated without joins. Settings took turns every 0.15 s in random order,
six times in each of six runs. The commit "Try ways to prefetch a session's state, behind switches" has them. Cells are µs an update: the mean of the runs, and their range.
No setting touches `send`, so the third column cancels most of the noise.

| | Sessions and spares | Running members | That, over their sends | The generator |
|---|--:|--:|--:|--:|
| Before | 151 (148–156) | 75.7 | 1.34 | 93 |
| A. A session also names its answer's channel and its note in the map | 152 (146–156) | 76.0 | 1.34 | 93 |
| B. A, and Tokio's state for its socket | 152 (145–156) | 75.4 | 1.34 | 93 |
| C. B, and **its TLS keys** | 148 (146–150) | 73.1 | 1.30 | 93 |
| C, and **20 lines at a time** | 147 (143–151) | 69.5 | 1.23 | 93 |
| C, and **no stage for reading** | 147 (143–150) | 72.7 | 1.29 | 90 |
| C, with stages for 16 members at a time | 151 (147–159) | 75.8 | 1.33 | 91 |
| C, with the non-temporal hint | 151 (146–157) | 74.8 | 1.33 | 95 |
| No prefetching of the next member | 156 (149–165) | 80.9 | 1.44 | 95 |

We kept the three in bold. **They were timed together only on a busy machine,** in a plain build, with 50 turns each. Sessions went from 294 to 271 µs and the generator from 141 to 136, while the untouched
core threads went from 201 to 191. Adding A or B to them gained nothing there either.

- **Keys.** A wrapper around ring's cipher suites notes where each key's box lies (`tls/src/keys.rs`). It changes no cryptography.
- **20 lines at a time.** A running session calls `prefetch::step` at about seven places, such as before its `recv` and before it encrypts. Each asks for a little of the next session.
- **Stages are gone.** They [once gained 7 to 9%](sessions-in-batches.md), but that was with the sends, which still leave together. A request is now polled once less.

Three small things were not timed: a read no longer asks rustls for a second record that cannot be there, the generator moves one timer instead of setting one for each order, and its client formats no statement's name.

One pair of profiles on the busy machine compared the finished code with `296c0632`, so other changes are in it too. Against the generator's sends, time outside the kernel fell by 12% for sessions,
17% for the generator and 6% for the core threads. The ciphers went from 5.2 to 2.7% of the sessions' part. **Prefetching itself rose from 8 to 12%,** so it is still far from free, perhaps for its misses of the TLB.

## What gained too little

The same six runs. Each build had two, and the figure is the rate of setting C over 3 s.

| Tried | Result |
|---|---|
| Direct calls. In a plain build, two thirds of the calls in three hot functions went through the global offset table | 73,300 and 73,700 a second, against 78,900 and 74,400 |
| Those by `-Crelro-level=partial`, with LLVM's `-enable-split-machine-functions` and `-enable-ext-tsp-block-placement`, and hot text kept together | 72,400 and 75,300 |
| Huge pages for the heap, by `MADV_COLLAPSE` from another thread | 2 to 5% more updates in five runs. In the first, a third fewer for 8 s, probably while the host backed the new pages. That is [the old stall](the-tail.md) |
| Huge pages for the code too, on half of the nodes | Nothing |

In a small program, a pointer to one line in each of 8,192 pages took 304 ns to follow, and 30 with huge pages. So we had expected far more from them.

Another small program passed 150 bytes back and forth over 400 connections, on a busy machine.

| µs | `recv` | `send` |
|---|--:|--:|
| BBR | 1.68 | 8.85 |
| Reno | 1.70 | 8.77 |
| BBR, with 40 at once through io_uring | 1.51 | 7.97 |

io_uring's tenth would be about 3% of nodes and generator together. Containers often forbid it, so it needs a second path, and we did not build it. Sending straight after each read gained nothing.

In the lab, 59% of the core thread's `recvmsg` was the acknowledgement that TCP sends from inside it. Peeking, and discarding the bytes after the next write, drew just as many.

## What is left

With PGO, an update in these runs took about 250 µs of the nodes at 75,000 a second, or three times the floor. Clients' sends are 56 of them, the sessions' reads and work 70, and the core thread's reads and handlers 63.
The generator had about 85 messages in a pass and the gateways 16, so the queue was at the generator.
