# Who the slowest updates are

## The problem

Beside joins, p99 passed 50 ms at about half of the peak rate. Two rounds of saving CPU had not said why.

So each update was recorded with its kind, gateway, owner and generator thread, and with its time in each wait. Thirty meters in each node, in buckets of 10 ms, said what else
happened then. The commit "Probe the slowest updates, and try receipts for grants" has all that, with `scripts/slowest`.

All figures are from plain release builds with those probes: 8 nodes in the 1 Gbit/s lab on 32 AMD EPYC cores, 10 million shipments, 3,072 connections, straight after loading.

**The goal is still missed, and we have no clean pair of runs before and after.** The host was quiet for the runs before the changes. For those after, it took away 0.4 to 2.1 cores,
and each core that it took added about 30% to every latency.

## Where the time went

At 35,000 a second for 20 s, p50 was 24 ms and p99 was 75.

| Mean ms | All updates | The slowest 1% |
|---|--:|--:|
| Waiting in the generator for a connection | 1.1 | 14.0 |
| Between generator and session, 3.5 round trips | 7.4 | 32.6 |
| Between gateway and owner, 2.5 round trips | 5.2 | 12.3 |
| Saves and confirmations | 12.4 | 27.9 |
| Lock queues | 0.1 | 3.9 |
| Cold rows | 0.2 | 0.4 |
| Admission, ceilings, room in the log | 0.0 | 0.0 |

| | % of all | % of the slowest | p50, ms |
|---|--:|--:|--:|
| `FOR UPDATE` of one row | 50 | | 20 |
| Explicit, one row | 49 | 48 | 28 |
| A range: `FOR UPDATE`; explicit | 1.0 | 13 | 33; **61** |
| Waited for a lease | 0.9 | 8 | 38 |
| Met a move or split | Under 0.05 | 4 | 98 |

1. **One thread of the generator.** In the worst tenth of the time, 69 to 100% of the slow updates were one thread's, and no gateway or owner had over 34%. Each thread had its own arrivals, so one
   that was short of a core queued up alone, for up to 400 ms.
2. **Explicit ranges.** They are half of the 1% that may be slow, and most took over 50 ms, since they made nine requests where an explicit key makes three.
3. **The start.** For the first second one owner has 80% of the load, and serves 12,000 a second. At 42,000 that backlog outlasted the 5 s of warming up, and was all of the slowest 1%.

Lock queues were a suspect, and are small. So is any one owner over a whole run. But within 50 ms the busiest has 1.35 times the mean, which fits the one that has the inserts just then.

## What was changed

| Change | Before | After |
|---|---|---|
| The generator's threads take from one stream of arrivals, as they have connections free | One thread had 69 to 100% of the slow updates, in three runs whose start had drained | 16 to 33% in four runs, where 12.5 is even. A backlog, which three of them had, is even by itself |
| A range in one tablet is acquired with one request, and the read under it is also its check | 9 requests; 2.2 times a key's p50 | 5; 1.6 to 1.7 times |
| A transaction keeps the rows of a short range that it has locked | 4 requests; 1.6 times | 2; 1.2 times |
| A window of load ends once it has its samples. A split is reported at once, and wakes the balancer | Spread after 1.2 s | After 0.6 to 0.9 s, in two runs |

At 42,000 a second, with these and several of the switches below, p99 was 83 ms where it had been 217. That is one run each, and most of the difference is the start.
Joins moved 23 MB/s a node in it, against 28.

## Switches

Each switch was set at random every 0.3 s, all at once, and a least-squares fit gave each one's effect. That took 2 minutes for 25 of them. Cells are changes in percent of p50, p99 and the bulk bytes
a second, which are mostly the joins'. One standard error is about 2, 4 and 4. The first fit was before the changes above, at 35,000 and 38,000 a second, and the second after, at 39,000.

| Switch | First | Second | Kept |
|---|--:|--:|---|
| Appends spaced by 0.35 ms | −3, −8, −5 | −2, −6, −5 | Not yet: it makes 45% more appends, and the peak was not timed |
| A journal write every 1 ms; every 1.2 | +3, +17, −4 | −4, −4, +6 | Not yet, likewise. Saves were 8 and 12% shorter |
| No pause between writes | −1, +15, −5 | +1, +4, −5 | No |
| **Receipts for grants** | −9, −8, −7 | −10, −13, −9 | No, below |
| **Each busy thread on a core of its own,** the generator's too, and all short-lived work on the other eight | −15, +4, +10 | −13, −9, +13 | No: a node cannot arrange that for its neighbours |
| Three cores for each node | | −8, −8, −7 | No |
| Short slices for journals and spares | −7, −4, −3 | 0, +1, −9 | No |
| Real-time priority | −8, −11, +8 | | No |
| Links' queues held at 0.3 ms; at 0.25 | −6, −5, −1 | −2, −2, −5 | No |
| Passes of 32 sessions | −4, −4, −1 | −3, −2, +3 | No: spares then took 2.5 cores |
| Sessions woken before the log's chores | −2, −8, −4 | −2, −1, +4 | No |
| Appends never paced | −3, −4, −2 | −1, −3, +1 | No |
| A spare store after 1.8 times the usual time, not 3 | −4, −4, −4 | −2, −2, +2 | No |
| The owner's own store always among the six | −2, −4, +4 | −1, 0, +2 | No |
| Four stores asked to confirm; five | | +3, +2, −2; 0, −3, −6 | No |
| Journal files of 12 times what they hold | | −4, −3, +1 | No: four times the space |
| No spare sends | +2, −8, +4 | +10, +5, +8 | No |
| The generator never naps; naps 50 µs | +4, +13, −3 | −6, −4, −6 | No |

## Receipts for grants

An explicit update waits for two saves. In this trial a store sent a *receipt* as soon as an append arrived, and a seal took in all that had arrived. An unnamed grant in one tablet was
answered once six stores had it whole in memory, and was saved as usual a few milliseconds later. Recovery needs no change, since it already keeps a whole record that restarted stores may have lost.

It was the largest gain in the code. But a power cut could then end a lease that is a few milliseconds old, and the manual promises that none does. With it and the other switches,
42,000 a second still had a p99 of 54 to 73 ms in most periods of 2 s. We did not give up a promise for a goal that stays missed.

## What is left

[A later entry](long-runs.md) follows these up.

- **An update crosses a link 17 times and waits for 1.5 syncs,** and no step is long. On a quiet host p50 is 27 ms at 42,000 a second, so p99 under 50 leaves no room for any stall.
- **Saves take 6 ms where a sync takes 0.7.** Journal threads wait for a core as long as they run, while four cores stand idle.
- **The cache of files does not stay warm.** Over 115 s, owners copied 5.5 GB and still fetched 6,000 to 9,500 rows a second from stores. We did not find whether moves or compactions empty it.
  Copying eight files at once on the joins' lane did not help, and in one run with that and a fixed target for queues, a join took 11 s.
- **Single owners stall** for 10 to 25 ms in a turn, a few times in a run. We did not find on what.

## Wrong guesses

- That the tail was the cluster's. [An earlier search](the-tail.md) had ended at the generator too, but left each thread its own queue.
- That one switch at a time would do. Periods with the same settings differ by more than any switch does.
- That an idle virtual machine is a quiet one. In our first runs its host took 8 of the 32 cores, and 23,000 a second was the peak. Read the stolen time before any other figure.
