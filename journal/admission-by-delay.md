# Admitting by measured delay

## The problem

Each gateway had 128 places for each owner ([overload.md](overload.md)). Fifty gateways never fill those, so on separate machines nothing
was refused and renewals queued behind everyone's packets. On 50 machines of two cores, offered 40,000 updates a second through 16,000
connections, the old code did 27,000 with a renewal p99 of 2.7 s and no refusal. With the lab's new cap at 3,000 packets a second, one
machine shows the same: at twice the peak, updates took 2.9 s at the median and renewals 1.0 s at p99.

The goals, at two and five times the peak: 90% of it kept, admitted updates and renewals under 200 ms at p99, prompt refusals, no lease lost.
**The speed and the leases are kept on 50 machines. The p99s are not, and most of the excess is not refused.** [past-the-peak.md](past-the-peak.md) has the next step.

## What to measure

| Signal | Verdict |
|---|---|
| Each request's own time | Argued: a wait for a key or an fsync looks like a queue, and it costs two clock readings |
| That, less a time that the owner reports | Argued: exact and free of probes, but it changes every reply and misses the owner's backlog |
| The transport's one-way delays | Argued: they leave out both ends' threads, on purpose |
| **A probe that queues as a request does** | It sees the gateway's threads, both links, the owner's thread and its stores, and no key or disk. It was already there to take places back |

We kept a window, not a rate, since a window still holds when its feedback is late. Taking a place is one compare-and-swap. A lock and the
clock are needed only by a request that waits, and by one request in each round of 15 ms or more.

There are two lines. With only one for each owner, 200 owners would each need a tenth of a place, and a probe for every request. With only
one for the gateway, a slow owner would hold up all tables. The gateway's probes race two owners and take the quicker. An owner is looked
up only while some requests have been overtaken.

## What the model taught

`admission/tests.rs` puts gateways before first-come queues on a paused clock. It found most of these before any cluster did.

| Tried | What happened | Now |
|---|---|---|
| Give a probe up after 250 ms, and take the places back | Under a longer queue the limit vanished, as in the first design of all: delay stayed at 850 ms | More probes follow, for a second |
| The median of three probes, and cuts of 30% at most | A flood took seconds to drain | The lesser of the last two, and cuts to a quarter |
| Two probes in every round | They took 17% of a queue that serves 5,000 a second | A round lasts for 32 requests; 6% |
| Less than one place, by resting between requests | One probe for each request: a slow owner of 200 gateways did 1,400 of 3,000 | One place at least. That owner's renewals then had a p99 of 340 to 430 ms, so 200 gateways can still swamp one slow owner |
| Take any delay that cuts do not shorten for distance | Each of 50 gateways learnt to bear the others' queue: 50, 85, 140 ms | At most 30 ms above the shortest probe. That rises only while a line is at its least |
| Probe the latest request's owner in every round | A slow owner did 2,800 of 4,000 | Mostly the last winner; 3,750 |
| Two ways to recognise a path just longer than the target | Both made gateways unequal, and the smaller refused work | Neither. **A path of 21 to 25 ms can hold a window at up to a quarter of its need** (calculated) |

## Refusing costs

In the main job a refused `FOR UPDATE` is three round trips, against four when it is done. To refuse four times the peak would so take more
than the peak does, wherever the gateway's threads or packets are the limit. The goals cannot all hold, and we put the speed first.

We first told every refusal within 750 ms. At 6,000 packets a second and 4,096 connections, the refusals filled the links, and 26 to 29% of the peak was
left. Now one is told for every four admitted, within 5 s. The rest of an open loop's excess waits in the client's pool.

Waiting costs too. TCP acknowledges a statement by itself after 40 ms, and the next one at once. With waits of about 45 ms a machine sent 18,700
packets a second for 13,200 with data, and did 9,100 updates where no admission did 12,000. So once a gateway refuses anyway, the admitted wait
only 20 ms. **A pool that waits 40 to 70 ms, and is not refused, still pays that** where packets are the limit.

Each line first judged for itself whether overload had lasted. But the slowest owner changes about every second, and a slow line's own rate paced its
refusals to 5 s at the median. Judged for the whole gateway, the median was 0.1 to 0.2 s.

The target began at 15 ms and is 20. The lab could not tell 6 from 30 (8,700 and 9,000 a second), so that is a judgement: an update meets the queue about
four times, and on separate machines more queue means fuller packets.

## On separate machines

Single runs of 5 to 8 s without joins. Each block is other machines, of which two to four lost about a core to other tenants.

| 50 machines | Connections | A second | Updates' p50; p99 | Renewals' p99 |
|---|--:|--:|--:|--:|
| Four cores, with the target at 1 s, which admits nearly all | 3,200 | 27,400 | 67; 182 | 140 |
| | 6,400 | 36,400 | 85; 322 | 272 |
| | 16,000 | 47,800 | 118; 3,408 | 545 |
| The same, at 20 ms, with each line refusing for itself | 16,000 | 40,900 and 37,900 | 89; 692 and 90; 823 | 123 and 139 |
| The same, restarted, with one owner stalled as below | 16,000 | 10,900 | 78; 8,847 | 1,909 |
| That machine replaced, and the gateway refusing as a whole | 16,000 | 40,100 | 115; 2,114 | 268 |
| Four cores, as committed but for the budget's floor, offered 90,000 | 16,000 | 55,900 | 118; 373 | 332 |
| The same, offered 225,000 | 16,000 | 55,600 | 117; 408 | 228 |
| The same, offered 22,000 | 6,000 | 21,900 | 47; 177 | 268 |

These clusters have no sharp peak: they do more the longer their queues are. So the last block offered 1.6 and 4 times its own best, or 2.4 and 6
times what a small pool got. Machines of two cores were no use: at 9,000 a second they were four fifths busy, mostly in their tunnels, and renewal p99 was 301 ms. The bare
messages of the main job, with no database, came to 35,000 and 57,000 a second there, with waits of seconds.

One starved machine twice stopped answering on the commit lane for over ten seconds, with one request from each gateway in flight. We read the cause from the code: a
steady queue cuts the bulk budget to its least, just as appends grow large enough to be paced. The last block had a floor for writers' bytes, and no such stall. The
budget's exempt bytes, written at the same time for the same fault, took that floor's place.

A first run also crashed three nodes: a probe that lost its race gave back a turn that had been counted. That scheduler has since gone.

## In the lab

`lab run overload --packets 16000 --size 500000 --seconds 4`, one run, on the build of the last block: a peak of 9,400; 82 and 84% of it kept; admitted p50 105 and
98 ms, p99 473 and 2,376; renewal p50 53 and 42 ms, p99 1,524 and 725. Renewal p99 was 253 ms at the peak itself. **So the scenario does not pass.**

## A larger least window: not kept

A window may shrink to 1/32 of its usual size: among eight nodes that is 16 places for a gateway and 4 for each owner, but among 50 it is 2.5 and 1. A host that withholds its cores delays probes whatever is admitted.
One such gateway did 130 to 490 statements a second beside a join, at 130 to 670 ms each, when the others did 1,300 at about 20.

So we set the least while 50 machines ran, on `a3a542b4`. Their hosts withheld 10 to 16% of their time, and over half at the worst. Runs took turns, with 5,000 connections. Times are in ms.

| Least places: gateway; owner | 2.5; 1, as it is | 16; 2 | 16; 4 |
|---|--:|--:|--:|
| 12,500 a second beside 32 joins: updates' p99 | 721; 510 | 545 | **223; 365** |
| Renewals' p99 then | 198; 176 | 274 | 148; 206 |
| Beside two joins: updates' p99 | 283; 229 | | 309 |
| Saturated, a second | 32,400; 17,600 | 32,000 | 32,900; 29,300 |
| Renewals' p99 then | 123; 319 | 350 | **297; 283** |

Updates gain where many joins run at once, and renewals seem to pay at the peak. The model agrees: a slow owner's renewals took 148 ms against their bound of 100, and the test of a full network failed too.
Renewals are the promise, and joins [now take turns](../docs/queries.md), so it stays as it is. The trial is `ef3c5ef5`.

## What is left

- **Moves.** In those slow seconds tablets took over a second to open, from logs of a few hundred kB or less, and a renewal waits for every tablet that it touches. On
  50 machines 82 of 7,300 openings did. The balancer should rest while its owners are overloaded, or a move's bytes should not be paced. Neither is built.
- **A gateway's lag** still counts against its leases. No long lease was lost in any run but with a crashed node, so we did not build that. A few short ones
  were, 20 in 670,000 updates at 90,000 a second.
- **Bystanders of a paused node** had a p99 of 94 and 114 ms in one run of `lab run failover`, against 42 with no fault, and 42 and 55 after kills. We have no run of the
  same build without admission, so we do not know its share.
