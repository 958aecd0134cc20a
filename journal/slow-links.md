# Setting a weak link aside

## The problem

With one machine of 24 capped at a fifth of its packets, updates' p99 went from 10 ms to between 0.4 and 2.3 s, since clients' pools drain into the slow owner. The node stayed `up`,
as [only processors and disks were judged](slow-nodes.md), and the balancer gave it more tablets, since it served fewer requests. Setting it aside by its median queue gave 40 ms in a trial, after up to 12 s.

## What to measure

The transport already knows each path's queue, apart from its length and from waits for a core. Figures below are simulated times, from `crates/control/tests/plane/links.rs`.

| Option | Verdict |
|---|---|
| Witnesses time their pings | Argued only. A distant zone or a busy thread looks the same |
| The median of a node's queues | Argued only. It blames a whole zone whose way to the others is crowded |
| Their lower quartile | It set a node aside when its zone moved 60 ms away |
| **The second shortest, of up to 16 paths** | Chosen. A queue on a node's own link delays every path. The shortest may be a new connection's, which takes the queue for its length |
| The queue alone | Argued only. Among equal links the busiest has all of the queue, and its load would follow its tablets |
| And under half the packets of peers' peaks in the last ten minutes | It set a node aside when all links were cut to a fifth at once, since the peaks were out of date |
| **The same, but a queue resets a link's peak** | Chosen |

Packets are the kernel's count for all of TCP, which is one read however many peers there are. The transport's own writes would miss bare acknowledgements, which took 50 to 80% of the weak link.

A queue counts from 25 ms, as the bulk budget cuts itself to one packet at 20. Witnesses hear too seldom for a verdict within 3 s, so the node compares itself with one peer and tells the leader, whose jury decides.
Five samples of 250 ms relieved a node in 2.3 s, but a leader only in 3.8. Three take 2.0 and 2.5 s.

## Taking it back

A relieved link has no queue, so it would come back after each probation and stall the cluster again. A train of large packets, timed against a peer's, was argued down: it misses a cap on packets where they may be 60 kB,
and the leader would have to remember why the node left. Instead the node remembers the rate at which it choked, and every 2 s sends pings at one and a half times that. It stops once they queue for 25 ms, so a failed trial delays others little.

## What the tests found

Beside joins, a link that fell to a fourteenth was taken for dead, came back, got tablets and was taken for dead again, for good. Three changes ended that:

| Change | Relieved after |
|---|--:|
| A queue earns the same patience from witnesses as a stall, and a verdict outlasts a rejoin | 3.7 s |
| Three samples | 3.6 s |
| The balancer gives nothing for 3 s to a node that is back without a restart | 2.0 s |

The first takeover remains, since such a fall looks like a pause until a beat gets through.

A leader that was set aside first asked its voters about their disks, over its own weak link. When verdicts came a sample sooner, its relief took up to 3.2 s. It now hands over at once, in 2.6.

## In the lab

`leasegrid lab run slow-link --machines 24 --updates 9600`, with a release build of `53bbf7d1` on a 32-core EPYC that ran nothing else. The weak link carried about 2,000 packets a second.

| Run | Relieved after, s | Updates' p99 in ms: usual, at the onset, once relieved | Renewals' p99, likewise | Taken back after, s |
|---|--:|--:|--:|--:|
| 1 | 2.88 | 52, 1,245, 37 | 29, 33, 34 | 16 |
| 2 | 2.72 | 96, 393, **88** | 42, 54, 37 | 16 |
| 3 | 2.90 | 39, 836, 44 | 19, 31, 32 | 17 |

The node was relieved within 3 s each time, with little to spare, and stayed aside. No lease was lost, and every answer was right.
**The second run missed the goal of 50 ms for updates,** as it did before the link was capped. It was one of a series of tests, during which the cores waited 197 s for the virtual machine's host, against 24 and 49 s in the other two series.

## Wrong verdicts, found later

| Case | What happened | Change |
|---|---|---|
| Three zones of two, and one moves 40 ms away | One of its nodes was aside for 73 s, since its only near path was the one left out | No queue counts for more than the quickest whole round trip. A new connection's still includes the queue |
| Seven nodes. A link that is aside heals, and another starves | The second failed every trial of the first, which kept the one place aside for all of 120 s | A trial leaves out peers that are late before it begins, if half are left. They change places in 19 s |
| One node's delay grows by 40 ms | It is aside for 75 s, until the paths' lengths are learnt again | None yet. A trial before the verdict could tell a delay from a queue |
| Equal links, short of bits. All carry small packets, and then one fills with large ones | That one is set aside | Bytes are compared too |
| A link carries two thirds of its traffic | It queues for good, and is not set aside | With bytes compared, a link is weak under three quarters of its peers' peaks, not under half. One that falls short by less [copes](packets.md) |
