# The cluster at its limits, on 50 machines

## The questions

On one machine the nodes share their cores, and a zone is three processes. So these need many machines, of which 50 are the fewest with thousands of tablets and more nodes than a group has:

1. When a zone is lost, how much of the wait is the verdict, and how much the opening of tablets?
2. What gives way past the peak, and beside 32 analysts? Does draining an ill machine cure updates' p99?
3. Where does a join's time go, and do even shares fill the links?
4. What do the changes for those gain together, against `06bcda88` on the same machines?

## Method

[The manual](../docs/scaling.md#how-does-it-fare-at-its-limits) has the machines, the data and the traffic. Both builds have overflow checks. The old one is `06bcda88`, and the new one `eb823911`, after `finalize`.
The old build loaded the data once, and each turn began on a copy of that: old, new, new with probes, old again. A last short turn of the new build went on from its first turn's data, which the updates and inserts had changed and grown.

**The hosts changed meanwhile.** The worst machine lost 35 to 54% of its time under updates in the old build's first turn, 8 to 25% in the new one's two, and 9 to 47% in the old one's second. That favours the new build, most of all in p99.
Clocks differed by up to 0.3 s, so times from logs are good to about 0.15 s. Times of writes and joins are from one clock.

**No answer was wrong, no acknowledged write was lost, and no node crashed.** Beside the job's own checks, we recorded transfers with audits, counters under leases, unique inserts and reads of the history during the zones' faults.
For the new build that was 97,584 operations and 428,313 one-row writes. All 200 million old rows were read back after each build's first turn.

## The goals

Semicolons part the runs. Times are in ms unless they say otherwise.

| | Old | New | Goal |
|---|--:|--:|---|
| Slowest write, in s, when a zone is paused | 1.96 | 1.21 | 2: met |
| With the leader | 2.38; **12.0** | 1.25 | Met |
| Cut off | 1.99 | 1.36 | Met |
| With the leader | 2.10 | 1.64 | Met |
| Without power | **15.8**; 2.42 | 1.25 | Met |
| With the leader | **6.16** | **4.99** | **Missed,** by one write of 6,893 |
| When it returns | 0.4 to 0.7 four times; **5.5 to 8.0** four times | 0.26 to 0.60 | Met |
| Updates a second, with 12,000 connections that never rest | 36,000; 67,100; 68,900 | 70,900 | |
| Of 160,000 offered on 25,600 connections, done | 82,300; 83,500; 86,600 | 89,400; 77,800 | 90% of the peak: met by both |
| Their admitted p99 | 414; 389; 471 | 469; 463 | 200: **missed** |
| Refusals' p99 | 1,450; 2,114; 1,712 | 1,925; 995 | |
| p99 at 52,000 a second, just after that | 412; 1.8% refused | 207; 424 | |
| With a node stopped for 50 ms in each 100 | 479; 301 | 197 | Twice that without it: met by both |
| Joins a second: one analyst | 0.8 to 1.2 | 1.5 to 1.8 | |
| 32 analysts of one role | 1.6; 2.0 | 2.3 | 90% of one's rate: met by both |
| Of 32 roles | 1.2; 1.4 | 3.0 | Met by both |
| The longest of those joins, with its wait, s | 31; 31 | 11 | None starves: met |
| A join alone, s | 0.86; 1.09; 0.78 | 0.60; 0.53 | Twice its limit of 0.25: **missed,** at 2.1 to 2.4 times |
| Beside 12,500 updates a second, s | 2.09; 2.00 | 1.48; 2.25 | 70% of its speed: **missed,** at about 38 in the first run |
| Capped at 100 Mbit/s: the median link, in and out, % | 36 and 43; 36 and 45 | 59 and 59 | 85: **missed** |
| Renewals' p99 then | **217; 218** | 197 | 200: met, barely |
| Updates' p99 then | 410; 426 | **815** | |
| Slowest write beside `ADD COLUMN` | 590 to 760 | 90 to 160 | 200: met |
| The same inside `BEGIN` and `COMMIT` | | 300 to 600 | **Missed** |
| Rebuild of a node's 860 MB beside 10,000 updates a second, s | 26; 21 in an early run | 15 | |

The [floor](roofline.md#the-yardstick) ran before the old build's first turn and after its second. It served 112,000 and 100,500 a second of 150,000. Its p99 was 59 and 56 ms at 12,500 a second, and 116 and 131 at 52,000.
We took 65,000 for the peak when we chose 52,000, from an early run. That is 73% of the new build's 70,900. The old build's 36,000 had a stall of 9 s, which we did not trace.

**Past the peak the builds cannot be told apart.** The new one did 110 to 126% of its 70,900.

**Fuller links cost the updates.** On capped links the new build finished ten joins in the time of six, and updates' p99 doubled. Uncapped, it stayed near 100 ms.

## A lost zone

Times are in s from the fault, over the six faults of each build's first turn. A lost zone owned 1,800 to 2,700 of 5,400 tablets.

| | Old | New |
|---|--:|--:|
| A new leader | 0.3 | 0.3 to 0.4 |
| The last verdict | 0.6 to 1.2 | 0.4 to 0.7 |
| Half of the takeovers are open | 1.3 to 3.1 | 0.9 to 1.2 |
| All of them | 1.9 to 3.6 | 1.1 to 1.7 |
| Openings in the next 9 to 11 s | 5,200 to 7,500 | 5,700 to 7,000 |
| Openings in the 30 s after the return | 6,400 to 7,100 | 5,600 to 6,900 |

We had read the allowances for starved hosts as a cause. Here verdicts were quick, and **the openings were the wait.** Every tablet still reopens twice, but [takeovers now go first](a-lost-zone.md).
The old build's longest waits began seconds after the takeovers, among those reopenings. In the one of 15.8 s, the leader's host withheld 41 to 65% of its time.

An earlier state of the new code, `411da273`, was run with little optimization and with probes. With 35 s between faults, it had writes of 3 and 6 s, and after a power cut one of 21 s.
By then not all logs had spread into the zone that had returned 23 s before. Three later faults, at least 50 s apart, took 1.7 to 2.1 s.

## Where the time goes

This is a turn of the new build with its [probes](where-the-time-goes.md#method). Each machine's phases are corrected for its clock, by when it heard that a join had ended.

| | 12,500 a second | The same beside a join | 160,000 offered | A join alone | 32 analysts |
|---|--:|--:|--:|--:|--:|
| **Took** | p50 26 ms, p99 70 | p50 37 ms, p99 100; the join 1.53 s | 83,000 a second | 0.51 s | 2.9 joins a second |
| **The limit** | 15 ms | 15 ms; 0.25 s | 100,500 to 112,000 | 0.25 s | 4 |
| Against the limit | 1.7 times | 2.5 times; 6 times | 0.74 to 0.83 of it | 2 times | 0.73 of it |
| Renewals' p99, ms | 49 | 79 | 118 | | |
| *Phases, in s: half done; 90%; the last* | | | | | |
| Planned and started | | 0.13; 0.14; 0.14 | | 0.08; 0.08; 0.08 | 6.9, with the wait for a turn |
| Events scanned and sent | | 0.43; 0.52; **0.70** | | 0.19; 0.23; 0.25 | 7.1; 7.2; 7.3 |
| Shipments scanned and sent | | 1.19; 1.30; **1.47** | | 0.39; 0.43; 0.46 | 7.7; 7.9; 8.0 |
| Joined | | 1.38; 1.46; 1.48 | | 0.45; 0.46; 0.46 | 8.0; 8.0; 8.1 |
| *Stages, in ms: p50; p99* | | | | | |
| Admission | 0; 0 | 0; 0 | 0; 120 | | |
| Gateway to owner and back, a write | 7.5; 21 | 13; 36 | 36; 143 | | |
| At the owner, a request that is saved | 5.3; 15 | 7.5; 25 | 21; 143 | | |
| Of that, the save | 4.5; 11 | 6.3; 18 | 15; 60 | | |
| One store's append | 2.7; 7.5 | 3.2; 13 | 8.9; 36 | | |
| Gateway to owner and back, any other request | 6.3; 21 | 8.9; 43 | 25; 143 | | |
| One store's confirmation | 1.6; 6.3 | 1.9; 11 | 6.3; 25 | | |
| *A machine's four cores, in %* | | | | | |
| Computing: the node | 17 | 24 | 24 | 17 | 31 |
| Sending: the tunnel and the kernel | 34 | 34 | 36 | 16 | 29 |
| Withheld by the host | 3 | 3 | 3 | 1 | 3 |
| Idle, waiting for other machines | 46 | 38 | 36 | 66 | 37 |
| The disk is busy, % of the time | 47 | 41 | 28 | 2 | 5 |
| Packets; MB sent a second | 11,200; 3 | 12,600; 14 | 25,600; 10 | 6,200; 28 | 12,500; 57 |

Phases are medians of 9, 19 and 44 joins. Cores are means over whole runs.

**The limits.** An update makes seven round trips of 1.6 ms and 1.5 appends of 2.7. The peak's limit is the floor. A join sends 764 MB, and a busy machine takes in about 60 MB/s.

**Why the last were last.** Alone, a join has hardly any tail: the last machine is 0.03 s behind the 90%, and none was last in over four joins of 19. Beside updates the tail is 0.17 s, and again no machine stands out.
Among the updates, one machine had 28% of the slowest 1% of owners' reads. It was not among the four that lost most time, and we did not find out why it was slow.

## What now stands in the way

| Goal | In the way | The measurement |
|---|---|---|
| 2 s for every write | A gateway that is busy while tablets reopen refuses its own clients, and slowly | The write of 4.99 s began 3.4 s after the cut, and got `53000` before it succeeded. Its machine was 16% idle and sent 24,700 packets a second |
| 200 ms past the peak | What is admitted slows every round trip, and admitting less [makes batches smaller](past-the-peak.md) | A confirmation takes 6.3 ms for 1.6, and a call 25 to 36 ms. Admission adds nothing at the median, and machines are 36% idle |
| A join within twice its limit | It is near. Nothing is sent while it starts, and the sides go mostly one after the other | 0.08 s of 0.46 pass before the start. It sends 28 MB/s a machine, where four at once send 57 |
| 70% beside updates | The tunnel, as we infer: updates alone give it as much work as it ever does | It takes 34% of a machine with updates alone, 34% with a join too, and 36% past the peak. The join then gets 10 MB/s |
| Full capped links | The bound on renewals | At 59% their p99 is 197 ms. The busiest link is only 66% full, so shares are even |
| `ADD COLUMN` in a block | It still [leases the table](columns-without-a-lock.md) | Writes wait for nearly all of the statement's 0.4 to 0.6 s |

## Wrong guesses

- **Nothing collapsed past the peak.** The old build did more when it was offered more, since more connections make larger batches.
- **An ill machine did not take p99 to 10 s.** We once saw 8 s at 30,000 a second, but 7.9 of them were the wait for a connection: a *generator* had lost 57% of its time. Admitted updates took 247 ms.
  We left that generator out. The 10 s on [200 machines](run-at-full-size.md#the-run-on-200) may have had the same cause.
- **Draining it did not help** the old build in the first half minute: 3.7% of updates were refused, against 0.2% before. The new build set it aside after 17 s, and the old one after 50 s in one turn and not in the other.
- **`--workers 50` did not clearly beat 64** in the old build: 1.08 s, between runs of 1.57 and 0.96.
- **Two shuffles at a time would not fill the cluster.** They leave it 53% idle, and four 38%.
- **`bench main-job --history 200000000` needs a merge,** against its comment. With 4 million rows for each node, its join builds on the series, so rows come unordered, and the merges starve the sorts.
  We gave the same statement a longer series and a filter. The join then built on the originals, and 192 million rows loaded in 78 s.
