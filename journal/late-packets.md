# Late packets, and the ceiling of joins beside updates

## The problem

One machine of 24 that delayed what it sent by up to 20 ms made joins 6 to 30 times slower, though it had lost no capacity. Its delay passed for a queue, in three places:

1. Its outbound limit fell to 2 ms of the link, for a flight of 20.
2. Its inbound limit left out the other direction's delay, which grants must cross.
3. Every peer took its flow for an outlier, and cut that window to 5 kB.

All three deny a flow its rate times its delay. So one mechanism answers them: `mux/src/slack.rs` gives a late flow that many bytes outside the limit and the window. No message changes.

## Options, on the link model

All to all at 1 Gbit/s. The first two columns are the slowest pair's part of its even share, which is 93% without jitter. The last two are renewals' p99 in ms, when every link suddenly keeps only a part of its rate.

| | 24 machines, 20 ms | 8 machines, 10 ms | Two fifths left | A tenth left |
|---|--:|--:|--:|--:|
| As it was | 4% | 3% | 5 | 24 |
| Slack at once, shared among the late flows | 72% | 65% | 38 | 59 |
| Only after 250 ms of delay, with growing rests after an overshoot | 68% | 57% | 5 | 69 |
| That, with only the slack's own bytes spaced out | | 4% | | |
| An even share for each busy flow, which shrinks only as bytes arrive | 45% | | 5 | 77 |
| **That, for 80% of the rate and more of the delay, and halved after an overshoot** | 56% | 52% | 5 | 79 |

- The third row spaced all of a node's bulk by the late flows' rate, so one late peer could have slowed its writers. Without that spacing, an overshoot stalled every node:
  we think that the withdrawn slack of one flow, about a megabyte, then filled each limit.
- **The price is the last column.** A link that becomes ten times slower keeps a lasting queue, which passes for lateness until the slack has been halved a few times.
- **A model that had not written it found a higher price.** Slack that is in flight when its link slows becomes a queue. With 30 ms of jitter and a tenth of the rate, renewals' p99 in the worst second went from 33 to 263 ms,
  and with 20 ms and a fiftieth from 143 to 861. A fifth of the rate held, at 162. Tenfold slower links then stayed at 35 to 58 ms, against 23 to 32. A steadier meter of the rate did not help.
  Nothing broke with 199 senders, thin links, pauses, or jitter everywhere. We kept the slack at first, since late packets are common and that case costs no lease. [It is now capped](#the-promise-comes-first).
- Taking the delay for part of the path would need no best rate. We argued against it: nodes behind one link would each take the others' queue for path, and raise it in turn.

**The first check in the lab was rough.** Twelve machines and 500,000 shipments ran on a host with a load average near 200, old and new side by side. With the jitter a join took 5.3 to 7.2 s before, and 2.8 to 2.9 after.
`leasegrid lab run late-packets` holds the goal, which is 1.5 times the usual plus 0.2 s. It ran twice there, at 100 updates a second: a join went from 0.32 to 0.61 s on 8 machines,
and from 0.89 to 0.64 on 24. Both held, but the starved host lengthens the usual join and so loosens the goal. [An idle host misses it](#on-an-idle-host).

## The promise comes first

No control can have both. A flow needs its rate times its delay in flight, hears of a slower link only after that delay, and shares one queue with renewals. On the model, with 20 ms of jitter:

| Slack covers at most | Renewals' p99 when the link keeps a fiftieth, ms | The slowest pair's share, 24 machines |
|---|--:|--:|
| All the delay | 778 | 56% |
| 11 ms | 576 | 36% |
| 8 ms | 363 | 28% |
| 5 ms | 222 | 19% |
| **4.5 ms** | 161 | 17% |
| 3.5 ms | 140 | 15% |

So joins now [leave a late node out](queries-outlast-workers.md#a-late-node). A link that slows by far more than fifty times breaks the bound with any slack or none.

## On an idle host

`leasegrid lab run late-packets --machines 24 --updates 1200 --connections 480 -- --memory-mib 512`, with release builds on a 32-core EPYC that ran nothing else. Two commits took turns, three runs each.

| | Usual join, s | With late packets, s | The goal, s | Renewals' p99 then, ms | Updates' p99 before, ms | And then, ms |
|---|--:|--:|--:|--:|--:|--:|
| `80caa733`: slack for all the delay | 0.21; 0.24; 0.20 | 0.54; 0.60; 0.53 | 0.52; 0.56; 0.50 | 59; 33; 26 | 83; 77; 67 | 80; 83; 126 |
| **`53bbf7d1`: capped slack, and the late node left out** | 0.20; 0.25; 0.22 | 0.53; 0.63; 0.62 | 0.50; 0.58; 0.53 | 55; 58; 58 | 73; 81; 80 | 61; 163; 119 |

**All six runs miss the goal, so the scenario fails.** A join takes 2.5 to 2.8 times as long, where it took 6 to 30. The other promises held, and every answer was right.
The two commits' ranges overlap. Each figure is a mean over 10 s from the jitter's start, so it may include joins from before the node was left out. We did not time those apart.

## What holds joins back beside updates

Eight nodes and 10 million shipments in the 1 Gbit/s lab, on a 32-core EPYC whose host kept the cores waiting for 128 s in a run of 235. Throwaway switches, which `77cd9b9a` has, changed at random between joins.
A join alone takes about 0.96 s. Rows are 6 or 7 joins, and p99 is the median of each join's. *Lifted* is a fixed budget of 450 kB and no ration.

| 27,000 updates a second | A join, s | Updates' p50, p99 in ms | Cores for joins | Cores idle |
|---|--:|--:|--:|--:|
| **As it is** | 2.09 (1.80 to 2.37) | 16, 39 | 4.1 | 4.6 |
| Lifted, 10 Gbit/s, and eight cores for joins alone | 1.37 (1.12 to 1.54) | 67, 108 | 6.5 | 4.2 |
| That, back on 1 Gbit/s | 1.27 (1.23 to 1.58) | 224, 360 | 6.0 | 5.7 |
| Lifted, 10 Gbit/s, and cores as usual | 1.74 (1.45 to 2.55) | 14, 58 | 4.1 | 4.4 |
| No ration | 1.97 (1.58 to 2.00) | 20, 46 | 4.4 | 4.5 |
| Grants to the flow with the least in flight, and buffers four times as deep | 1.80 (1.62 to 2.36) | 19, 40 | 4.3 | 4.5 |
| Query threads barred from the core threads' seats | 1.95 (1.73 to 2.09) | 17, 37 | 4.5 | 4.2 |
| From the sessions' too | 1.67 (1.61 to 2.25) | 20, 63 | 4.7 | 4.2 |
| Query threads at nice 19 | 1.55 (1.42 to 1.74) | 28, 60 | 5.0 | 4.9 |

**On this processor the cores are the largest limit.** With the links' control out of the way, and ten times the links, joins keep only 55%. They reach 70% only on cores that the updates then lack.
At 40,000 a second the updates had a backlog throughout, and single joins said the same: 3.1 s as it is, 3.1 lifted on 10 Gbit/s, and 1.6 with eight cores as well.

No row gains more than its spread without a longer tail, so none was kept. The grants' order and the core threads' seats deserve a longer run. The goal of 70% at 50,000 needs cheaper updates or cheaper joins first.

## Where links are the limit

400 Mbit/s, 3 million shipments and 15,000 updates a second, with nine cores idle. A join alone took 0.74 s. At 6 kB each, the updates leave 77% of a link, so 90% of that would be 1.06 s.

| 7 or 8 joins each | A join, s | Updates' p50, p99 in ms |
|---|--:|--:|
| **As it is** | 1.10 (0.99 to 1.13) | 14, 30 |
| Queues of 1 ms, not 0.4 | 1.07 (0.97 to 1.09) | 20, 37 |
| That order of grants, and those buffers | 1.05 (0.98 to 1.27) | 15, 29 |
| Those, and queues of 0.8 ms | 1.03 (0.99 to 1.25) | 20, 38 |
| The floor and the noise not divided among the local nodes | 1.05 (1.02 to 1.21) | 14, 29 |
| Windows of at least 300 kB | 1.10 (1.01 to 1.15) | 14, 28 |

So joins already get about 87% of what updates leave, and a longer queue buys little. We had expected to redesign the control, and these figures gave no reason to.
