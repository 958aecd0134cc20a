# What a lost zone costs a large cluster

## The problem

On 50 machines with 5,300 tablets, writes through other zones took up to 7.8 s when a zone was lost, where 2 s are promised. Four more faults were then traced there, on 0.6.0:

| Zone | Last verdict, s | Takeovers | First and last to open, s | All openings while it was out | On its return | Slowest write, s |
|---|--:|--:|--:|--:|--:|--:|
| Paused, with the leader | 0.88 | 1,761 | 1.65; 2.75 | 5,015 | 8,284 | 2.93 |
| Paused | 0.79 | 963 | 1.33; 2.29 | 5,549 | 6,643 | 2.37 |
| Cut off | 0.68 | 892 | 1.01; 1.53 | 5,565 | 6,240 | 1.55 |
| Without power | 0.90 | 879 | 1.21; 2.19 | 5,155 | 6,592 | 3.31 |

So the openings were the wait, and not the verdicts. The slowest write of the last row began 7.6 s after the fault, among tablets that only regrouped.
With 24 nodes as processes and 2,190 tablets, on a host that left them about two cores, the return did not settle for three minutes: it lost its leader, and 13 sound nodes were taken for dead.

## Regroups wait, and take turns

A log that loses a zone keeps six of nine stores, so the leader had every surviving tablet reopen, 16 an owner at once, beside the takeovers.
On the zone's return all reopened again. Those that had been written meanwhile did so by themselves, with no limit at all.

| Option | Verdict |
|---|---|
| Leave the survivors on six stores until the zone returns | Argued. They have no spare, and with one more node lost no successor could seal them |
| A lower limit at the leader | Argued. It misses the reopenings that owners start, and its rounds take 250 ms at this size |
| **The leader holds back during takeovers, and each owner paces the rest** | Chosen |

The leader starts no regroup and no balancing while tablets are being taken over. A log with under six stores still regroups at once, and is no longer held to the 16.
That wait first lasted up to 10 s. A test with takeovers that never end showed that to be too long, and it is 3 s.

An owner lets four tablets reopen at once, or a 32nd of its own, and each turn lasts from 0.2 to 1 s (`crates/tablet/src/owner/regroup.rs`). Tablets serve until their turn.

**It costs** time until `status` is healthy. After a restart, an owner with 128 tablets or more needs over 6 s to reopen them all.

## The wrong guess

We expected that to be the cure. But with 50 whole nodes on the simulator's clock, where processors cost nothing, one run's takeovers still took until 6.3 s.
A timer on each step of an opening showed why. Sealing took 20 ms and the new log 20 more, or 0.3 s in a group with stores whose verdicts were still to come. Up to a second went to entering the log in the map.

A tablet's entry is about 140 bytes, so a zone's verdicts make a delta of 230 KB, and its openings as much again. The transport takes a message of over 16 KiB on the commit lane for bulk.
So the leader's 33 copies and its next Raft entry all waited for one budget. A commit took up to 673 ms, with round trips of 11 ms.
How long depended on the state of that budget, which is why the runs below differ so much. The machines' logs fit this: most takeovers began 0.3 s or more after the last verdict.

| Option | Verdict |
|---|---|
| Fewer relays for large deltas | Argued. A node that has its answer but not the delta fetches that from the leader after 10 ms, so the leader would send as much |
| Shorter edits, such as one that only names the new log | Argued. It changes what voters and copies store |
| Plain deltas on the lease lane | Argued. 15 MB from the leader, ahead of its heartbeats |
| **LZ4 for deltas and Raft entries of over 8 KiB, and then the lease lane** | Chosen. They shrink sevenfold, since entries repeat the same few groups |

Three smaller causes went with it:

- The first 32 nodes relay deltas to the rest, and could all be in the lost zone. Those of the leader's own zone now come first.
- A request to the leader kept its order behind its node's report, which is bulk too. It may now pass.
- A node goes on using the relay that last reached the leader. If that died, a request under way waited a second, even after the verdict. The ordeal `zone-loss` found this, in one seed of 120.

The first two were only read, and were not measured apart.

## Measurements

These are 50 nodes and 5,300 tablets on a paused clock, with delays of 1 to 10 ms and no limit on links. A zone is cut off. Each row is one run.

| Build | Writers | Last verdict, s | Last takeover, s | Slowest write, s | On the return |
|---|--:|--:|--:|--:|--:|
| Paced regroups | 1,325, with journal files of 64 KiB | 1.25 | 6.25 | 7.52 | 10.69 |
| The same, and [quicker verdicts](a-zones-verdict.md) | 200 | 1.47 | 2.55 | 2.98 | 0.26 |
| | 1,325 | 0.84 | 1.09 | 1.23 | 0.28 |
| | 200, and the leader is lost | 0.74 | 1.12 | 1.24 | 0.28 |
| Packed deltas too | 200 | 0.56 | 0.71 | 0.78 | 0.23 |
| | 1,325, with journal files of 64 KiB | 0.56 | 0.69 | 0.78 | 0.24 |
| | 200, and the leader is lost | 0.64 | 0.77 | 0.85 | 0.22 |

A commit of 1,632 edits now takes 30 ms. `cargo test --release -p lg-sim --test nodes -- --ignored fifty --nocapture` repeats the rows with small files, and `LEASEGRID_LOG=lg_tablet=debug` gives a real node's steps.

**It costs** a burst on the leader's lease lane: about 2 MB for such a zone, or 160 ms of a 100 Mbit/s link, in which that one node's renewals may wait. Before version 7 is active, deltas travel as they did.

The ordeal `zone-loss` and `--zones` each passed 120 seeds.

Real processes were not timed on an idle machine. On a host with a load average of 250, twelve nodes with 961 tablets got about one core. A paused zone's 314 tablets then opened within 1.9 s of the verdicts,
and no other tablet reopened before them. But its return took two minutes to settle, with writes of up to 49 s and another change of leader. That was not traced. So pacing does not save a cluster that has no processor to spare.

## What stands in the way

- The verdict, which is now three quarters of the wait in the simulator.
- Processors and disks, which it does not count. Each heir opens 54 tablets at once, and their rows are cold.
- Every surviving tablet still reopens twice, which empties its caches.
