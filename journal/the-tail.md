# Where the main job's tail came from

## The problem

At 25,000 updates a second beside joins, p99 was about 50 ms in a good run. At 30,000 it was a second or more, and we had put that
down to the core threads being full. It was not so. Some runs collapsed at 25,000 with 14 cores idle, and after a restart one managed
7,200 of 20,000. A profile shows nothing of this, since nobody is working. So we logged every message that waited 30 ms in its lane, every
turn over 12 ms and every fsync over 15 ms, and had the generator name the key, gateway and kind of each slow request.

All figures are for 8 nodes on 32 cores in the 1 Gbit/s lab, with 10 to 14 million rows. The host's own speed varied by a quarter
within the hour, so settings were alternated every 2 s inside one run where they could be. Cells of two figures are the medians of
p50 and p99 in ms, over four periods.

## Seven causes

| What we saw | Cause | Change |
|---|---|---|
| The commit lane to one node waited 100 to 900 ms, behind megabytes of 8 kB replies | A tablet that moves loses its cached blocks. Each miss fetched a block, 25 times a row, ahead of grants | Whole files are copied in the background, and a miss asks only for its row |
| The same replies, after that fix | Lookups that were 15 ms late were rebuilt from four stores, at 100 times a row, which made others late | Only a store that answers nothing is hedged early |
| Ten moves a second | The balancer ignored the hot range's load, so noise in the other fifth looked large | It counts that load as evenly spread, and small moves wait for a lasting gap |
| A 51 kB append took 740 ms, with every request to that node behind it | The kernel stamps only the last packet of a read. On a busy node an earlier report's wait passed for a queue, and the budget fell to 5 kB a round | Each write carries a report while bulk is under way. Large calls and replies wait aside from small ones |
| One node, a different one after each start, had turns of 15 to 34 ms and all the slow keys | Its core thread had the core that takes the disk's 10,000 interrupts a second. We had assumed that low cores take them, and filled seats from the top | Seats go by the count of interrupts |
| Turns of 10 to 20 ms, inside the kernel's clearing of a page | The first touch of a huge page, in a virtual machine | No huge pages. Such turns fell from 63 to 4 in a run of 20 s, and from 26 to 3 with mimalloc |
| Turns of up to 187 ms, asleep on one address in several of the allocator's arenas | The core thread freed a query thread's buffer, while that thread was preempted with its arena locked | The sender keeps a reference until the message has left. Such turns went from 40 in a run to between 1 and 19 |

Cutting the moving hot range twice as finely also helped: with three busy tablets a node, owners had 13,000 to 24,000 requests a second,
and with nine, 15,000 to 20,000. We kept six, since each costs two moves. The model test of the shaper now allows 220 tablets
where it allowed 160, and a busiest node of 1.25 times the mean where it allowed 1.4.

## What a join costs an update

With those gone, 35,000 a second had a p50 of 16 ms alone, and 27,000 had 32 ms beside joins. An update crosses the network a dozen times,
and the bulk budget aims at a queue of 1.5 ms.

| At 27,000 a second | Latency | Cores for joins |
|---|--:|--:|
| A target of 1.5 ms, without the usual allowance for busy nodes | 30, 63 | 6.8 |
| 0.5 ms | 22, 77 | 6.0 |
| 0.2 ms | 18, 55 | 5.3 |
| 0.5 ms, and bulk written in any order rather than last | 20, 49 | 6.0 |

Only the p50 is steady here, for the reason below. A node now aims at 0.4 ms while it sends over 4,000 calls and replies a second. Writing bulk last
gained nothing and was dropped, as was a turn of 64 kB of bulk in place of 256.

| Where query threads run, at 27,000 a second | Latency |
|---|--:|
| Idle class anywhere, and at nice 10 once starved | 42, 150 |
| Idle class anywhere | 32, 87 |
| **Idle class, off the core threads' seats** | 32, 81 |
| The same, and no seats for sessions | 34, 212 |

Starved threads were what sent a query to nice 10, and they had starved on the core threads' seats.

## The last tail was the generator's

What was left came in bursts that hit every gateway and tablet alike, and an eighth of the updates: one generator thread. Two of them would share
a core for 200 ms, since with query threads everywhere the kernel sees no idle core to move one to.

| Generator at 28,000 a second, 14 s each | p99, ms |
|---|--:|
| 8 threads on the 8 cores that nodes leave | 90 |
| 8 threads, a core each, so one has the disk's interrupts | 582 |
| **7 threads, a core each** | **38** |

This is a change to the measuring, and none to the database. A client on another machine has no such trouble, and an ordinary one on the same
machine has it still.

## What it came to

Less than those runs promised. With 7 generator threads we saw a p99 of 49 ms at 36,000 and at 42,000. Half an hour later, on fresh data, the release build had 324 and 2,179.
The earlier build, run again beside it on 5 million rows, was no better at 36,000 (92 against 75), so the code had not regressed; we suspect the host. What held up is that the
collapses are gone: past 30,000 a backlog grows and drains, and no request fails.

The low rates may have paid for the faster join. On loopback at 10,000 a second, p50 and p99 were 10.5 and 26 ms at `0d04ae9`, and are 12.8 and 35 now, on different
machines on which `first-version` had 27 and 83, and 25 and 79.

## What did not help

| Tried | Result |
|---|---|
| mimalloc, whose frees from other threads take no lock | No faster, and turns of 54 to 78 ms remained |
| No nap on the core thread; on session threads | 26, 59 and 80, 432, against 24, 45 at 38,000 a second |
| Naps of 0.4 ms in place of 0.2 | 18, 40 against 16, 51 at 42,000. Too close to call, and it would slow hot keys |
| A store's next request after 0.3 or 1.5 ms, not 0.7 | 23, 51 and 23, 47, against 24, 45 |

## Wrong guesses

- Our first queue for large calls let one overtake an earlier small call of its type, and let a cancellation overtake what it cancelled.
  A review found both. No test had put a small call first.
- We had kept huge pages for a gain of a quarter on eight shared cores, which we did not measure again. On 32 cores they gave no more throughput.
- We spent a long time looking for a lost wake-up in the budget, because slow openings came in near multiples of its 250 ms probe. It was chance.
- We took the first fix for the whole cure. The hedges made the same 8 kB replies, and had been hidden behind it.
