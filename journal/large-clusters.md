# What hundreds of nodes broke

Until these runs, 1,000 nodes had only started and idled. We expected false takeovers, dial storms and a hot range on few
owners. These runs were on one machine with 32 cores; [separate-machines.md](separate-machines.md) has the rest. Where a load average is given, the
machine was shared, and only counts and CPU times mean anything.

## Work that grew with the data

Reading the owner's code with 200 GB in mind, about 100 tablets and 6,000 segments a node, showed three such loops.

| Loop | Change |
|---|---|
| Every change of the map woke every tablet's chores and every log | Only the tablets that it names wake, or all if a node changed |
| Each report, four a second, walked every segment three times | Totals are kept until a manifest changes |
| A store read the label of every file, every 20 s | It keeps their ranges, and rests 10 ms for each file |

We expected the second to be most of an idle node's 2.3 to 2.7% of a core at 2,570 segments a node. With it gone, the same
data still took 2.5%. A profile then showed the third, which we had read past. With the first two fixed, 200 tablets and 500
segments a node idled at 2.3%. Earlier, 250 and 2,000 had taken 13.6%, but may still have been compacting.

## Idle nodes

An idle node woke 77 times a second for eight beats: for its own, for three witnesses' next calls, for three neighbours' answers,
and for timers. Fewer witnesses or slower beats would slow takeovers. Instead all nodes beat at the same instants of the wall
clock. With a slower Raft heartbeat and a slower check for a busy thread, the median of 60 nodes fell from 0.54% of a core to
0.31%, and the leader from 1.8% to 1.2%.

## Overload feeds itself

At a load average of 60, one stall made 200 nodes take 12 healthy ones for dead. All were back within about a second. At 600,
1,000 nodes took 90 s to join and changed leader 22 times. Our reading is that each unanswered joiner tried another seed every second, so that all
eight seeds, five of them voters, shook hands with everyone.

Longer timeouts everywhere would cost every real failure its sub-second takeover. So waits lengthen only on evidence: a node's
own lateness for its beats, or three verdicts that proved false. Newcomers keep to one seed. We did not repeat the run at 600, so
these are not measured against it. On a quiet machine, 1,000 nodes then started in 8 s with no verdict.

## Twenty nodes behind one link

With 200 Mbit/s for each twenty nodes, a tablet with a 25 MB log was evicted from six owners in turn. Each was fetching the
log, was called stalled after a second, and its successor began again. A takeover whose pages keep coming is no longer stalled.

The long log was the deeper cause. A tablet flushes before it moves or splits, but a load refilled the log meanwhile, and the
copy then paused reads and renewals for up to 9 s. Writers now wait after 2 MB. **That is not shown to help.** In the
200-node main job, splits that took over a second went from 8 to 50, and such openings from at least 3 to 11. Renewal p99 fell from 238 to
87 ms and update p99 from 3,375 to 250 ms, but the first run's host was far noisier, and other changes came between.

## 1,000 nodes under load

We guessed that 300 updates a second would leave 32 cores room. Instead renewal p99 was 889 ms, 1,500 leases were lost, and the
paused holder never finished. We suspected the lab's delay lines and the handshakes, and only later profiled. There were five causes.

| Seen | Cause | Change |
|---|---|---|
| 11.5 cores busy at idle, against 4 on loopback. Under load a fifth of the machine was in interrupts between cores | The lab spread each of 50 delay lines over all cores, which had helped one flooded link | Only floods and fast links do that. Delay and caps are the same. Alone this did not help: the next run's p99 was 293 ms, after 164 |
| Idle renewals had a p99 of 38 ms | 24,000 beats a second, of three packets each and all at the same instants | Only the nearest witness asks for every beat; 26 to 30 ms |
| In the paused holder, an owner and then three successors were taken for dead within 2 s | 1,000 gateways dialled each in turn, and it shook hands on its core thread. The TLS library's first choice of curve, P-384, took 2.5 ms each time | X25519, on a thread of its own. No healthy node was taken for dead, and the last waiter was granted after 3.7 s and not 6.2 |
| A false verdict cost leases at *other* owners | A holder cannot renew again until its slowest owner answers. We had looked at the stalled owner's clock, which already stands still | The gateway repeats the renewal at the others while it waits |
| 30 MB split into 190 tablets, in two runs of three | We read this from the code: each half counted the whole of a file that both overlap | Such files do not count. The next run made 13 splits |

For the beats we also considered pushing them without a call, which saves one packet in three but misses a node that can send
and not receive. A verdict needs as much silence as before, since the alarm is raised after a third of it. A starved node still
cannot be told from a paused one, so it is still taken for dead. What changed is what that costs.

## Rising keys

At 350,000 updates a second, 70,000 inserts a second go to the highest key, and the hot range of ten million rows is replaced every
1.4 s. No loop of splitting and moving can follow that. We considered striping keys over buckets, which would spread both
perfectly. It would turn every range into many, and a lease, a scan's order and a fence are each one range throughout the code. We
did not build it. Tablets are cut ahead of the highest key instead ([rising-keys.md](rising-keys.md)).
