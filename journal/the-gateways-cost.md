# The gateway's cost

## The problem

At the peak, the sessions' threads and their spares took about 190 of an update's 360 µs, and the generator 120 more. The aim was to halve the first, and much of the second.

**We saved 9 to 16% of the first, and 2 to 9% of the second.** Half is out of reach for this traffic, since the kernel and TLS alone are over half.

All figures are from plain release builds: 8 nodes in the 1 Gbit/s lab on 32 AMD EPYC cores, with 2 million shipments and 3,072 connections.

## Our sends are not dearer than the floor's

`send` was a third of these threads, and [the floor](roofline.md) does everything in 81 µs. So we suspected a socket option, needless wake-ups or the lab. One run a row:

| | Updates a second | Nodes' µs for each | Of that in `send` | The generator's µs |
|---|--:|--:|--:|--:|
| The floor on loopback, saturated | 103,000 | 85 | 54 | 73 |
| The floor in the lab, saturated | 92,000 | 94 | 60 | 84 |
| The floor in the lab, at our rate | 57,300 | 159 | 98 | 103 |
| Our sessions' threads alone, while profiled | 47,600 | 221 | 73 | 139, with 68 in `send` |

The floor's sends include those to peers, so one of ours does cost more than one of its at saturation: 14 µs against at most 11. But the parts are the same, and in much the same proportions.

| Share of `send`, % | Ours | The floor's |
|---|--:|--:|
| The sender's own TCP | 36 | 33 |
| Devices, queues and routing | 28 | 28 |
| The receiver's TCP, with its acknowledgement and wake-up | 36 | 39 |

Nothing is armed again in epoll, a busy connection sends no bare acknowledgement, and telling the client's epoll is 2% of these threads. BBR's own function has 0.6%, so we left the host's choice alone.
The third row matters for every comparison with the floor: at the same rate, it costs twice what it does at its peak.

## What was changed

- **A crowd sends for its members** (`threads/src/crowd/socket.rs`). A connection was polled once more for each statement, only to encrypt and send. Now it encrypts into the pass's outbox as its statement ends.
- **A spare sends that outbox,** if it has 24 messages. It touches one cache line of each connection. Before, it took whole members from 40 in line, with 7 kB of state each and the plans' shared counts.
- **A pass is 2 ms of work,** from 20 to 128 members, and a spare runs members only from two passes in line. A fixed 256 would have left costly statements on one thread. The timings below had the fixed numbers.
- **Members with the same statement run in a row.**

Settings alternated every 0.3 s inside each run. In runs 1 to 4 the host took about 2.5 cores away, unevenly, so each cell is **the sessions' and spares' CPU over the core threads'**, which no setting touches.

| Each row adds to the one above | 1: saturated | 2: 40,000 offered | 3: saturated | 4: 35,000 beside joins | 5: saturated |
|---|--:|--:|--:|--:|--:|
| Before | 1.34 | 1.28 | 1.29 | 1.19 | 1.34 |
| The crowd sends | 1.30 | 1.21 | | | |
| The same statements in a row | 1.30 | 1.21 | | | |
| A spare sends | 1.27 | 1.22 | | 1.17 | |
| Spares run members from 128 in line | 1.20 | 1.16 | | | |
| **From 256, with passes of 128** | **1.18** | **1.14** | **1.17** | **1.08** | **1.21** |

| Instead, each by itself | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| No sorting by statement | | | 1.17 | |
| The spare sends from 8 messages | 1.21 | 1.18 | | 1.09 |
| It never sends, so one thread does all | 1.07 | 1.05 | | 1.02 |
| A stage of its own for encrypting | | | 1.17 | |
| No prefetching of the next member | | | 1.18 | |
| A nap of 0.15 ms, or 0.4 in run 3 | 1.20 | 1.13 | 1.14 | 1.08 |

Run 5 had a quiet host, six generator threads and only 3 s a setting. There the threads went from 195 to 164 µs, the generator from 111 to 101, and the rate from 53,900 to 58,400.
Runs 2 and 4 fell behind, so nothing here says what became of latency below the peak.

- One thread alone is cheapest, but had the lowest rate in runs 1 and 2.
- **Sorting by statement gained nothing, and was removed.** It is in `Let a crowd send its members' short messages together`.
- Prefetching gains about 1% now, where it once gained 4.

The generator shares the crowd and the stream. Its cost over the core threads' fell by 2 to 7% with the outbox. Passes of 256 and longer naps saved no µs, and no nap cost 4 to 6%.
It also makes a shipment's text with less formatting, and no longer prefetches the room for a login. Those were in both settings, and are not timed. What is left is 65% the kernel's, and about what the floor's generator costs at this rate.

## Allocations

An update had 58, and has about 40. A thread now reuses its last buffers for requests and replies, and encrypts into the outbox. `leasegrid/tests/allocations.rs` holds each statement to its count.

| Left in a read | |
|---|--:|
| rustls, for a record each way | 2 |
| The parameters | 1 |
| The request's spans, and the channel for its answer | 2 |
| The answer's list, and its row | 2 |

`BEGIN` has only the first two. We stopped there: the allocator was 1.9% of these threads with all 58, and the rest are in the types of the owners' protocol.

## Wrong guesses

- That code running cold is the cost, so that running like beside like, or a loop that only encrypts, would help. Neither did.
- That one thread with all the SQL would be far cheaper for sharing nothing. Its own code still takes about 80 µs, and no function of ours has over 2% of it but the prefetching.
