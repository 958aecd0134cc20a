# Renewals beside ill machines

## The problem

On 100 and 200 machines renewals' p99 was [174 ms without joins, and 618 to 733 beside them](where-the-time-goes.md). We suspected bulk in the sockets, lost packets, or queries that take the cores.

## Where a slow renewal waits

A build stamped each renewal at its client, its gateway and its owners. It ran on 50 machines of four cores with tunnels in user space, whose hosts withheld 20 to 25% of their time on average, and 45 to 60% at the worst few.
The [floor](roofline.md#the-yardstick) peaked near 19,000 a second there. Each of the main job's renewals names 100 keys, and so waits for the slowest of dozens of owners.

| | 12,500 a second, two runs | 5,000 a second | With 1,210 tablets of events |
|---|--:|--:|--:|
| Renewals' p99, ms | 249; 360 | 225 | 220 |
| *The slowest 3%, by their last owner* | 150 | 97 | 76 |
| Late at over five owners, as through an ill gateway | 13 | 6 | 4 |
| Answered by way of another node | 3 | 2 | 6 |
| *Their mean times, where one request explains them, in ms* | | | |
| To the owner's machine | 60 | 60 | 67 |
| In its socket | 31 | 13 | 20 |
| **Its confirmation by stores** | **130** | **89** | **113** |
| Back to the gateway's session | 48 | 29 | 32 |

**They wait at a few starved owners, and nearly half of that is the owner's confirmation.** Such a machine's packets wait 30 to 60 ms each way, and a renewal crossed there four times. Three machines had about three quarters of them.

- **Packets were not lost.** No device or socket dropped one, and the receivers reported every retransmission as needless.
- **Bulk is at most a small part.** The third run had a fifth of the others' bulk, and the same tail. So we did not have late nodes shed queries, which would also slow them on every busy host.
- **No node was set aside.** Those queues come and go within a second, and a verdict needs one that stands.
- The p99s of over 600 ms did not recur, so they are not explained. In the lab, only moves took that long: see below.

## Options

| Option | Verdict |
|---|---|
| Set starved machines aside | [Replayed](where-the-time-goes.md#setting-such-machines-aside-not-built): the worst that is left is nearly as bad |
| Answer without a confirmation for a while | No: it rests on clock rates |
| Every gateway asks the stores, beside the owner | Argued. It triples each renewal's packets, also at an ill gateway |
| **A slow owner answers at once, and the gateway confirms** | Chosen. Two crossings become a round trip between sound machines |
| **Ill owners send [fewer packets](packets.md)** | Chosen too |

The rule for authority stands: stores find the epoch unsealed after the owner has answered. The gateway needs five or six of them and not three, since it has no backing from earlier answers. If they refuse or are late, it renews in the old way.
An owner counts as slow if its confirmations queue for over 8 ms, and longer than the gateway's whole requests usually take. So a cluster that is slow all over sends nothing more.

In the lab, one of 12 machines delayed what it sent by up to 20 ms, at 1,200 updates a second. Renewals' p50 went from 36 ms to 21, and their p99 of 46 stayed at 44 to 49. That is one run of 5 s before and two after, on a crowded host.
Another of the old build had a p50 of 3 ms, presumably since that owner had lost its tablets of events. The table suggested two fifths off the slowest on separate machines. [There](run-at-full-size.md#the-second-rehearsal), p99 was then 132 to 154 ms on 50 and **212 to 328 on 200**, with no run of the old build beside it.

### What tests its safety

Left alone, the simulator took this path in 3 of 926 renewals. So in odd seeds its gateways take every owner for slow. We planted a bug, a gateway that never asks the stores:

| The simulator | Seeds that caught it |
|---|--:|
| Takes any queue for slow. An owner that is cut off forgets its queue after 1 s, and then confirms for itself | 0 of 2,700 |
| Takes every owner for slow | 0 of 1,000 |
| Also has holders that renew for up to 2 s on end | 0 of 1,000 |
| The same for up to 8 s, as it is now | 1 of 6,100 |

In that seed an owner was stopped for 5 s, woke, and renewed for a client of its own. We had guessed that the window was too short, but a seed also had only a few renewals.
So a run of 100,000 seeds would find this bug, and the 10,000 of `scripts/planted-bugs` might not: it is not among that script's.
`the_word_of_an_owner_that_was_replaced_unawares_renews_nothing` fails under it every time.

## Renewals for moving tablets: not solved

With 48 machines of the lab all short of packets and saturated, renewals' p99 was 190 to 880 ms. The slowest had met a tablet that was moving. Its last owner waited 130 to 450 ms for control's word,
and if the move had committed by then, the next owner took up to 400 ms more to serve. The leader's link was full, and two leaders in turn were set aside.

We guessed that the owners' questions filled it, and had a node's tablets share theirs and the leader space its rounds. That is the commit "Keep renewals for moving tablets from filling the leader's link", which we took back.
While a node was drained, p99 was 58 to 342 ms with it and 19 to 132 without, and it lost all five pairs. The busiest link stayed full. We infer that the map's changes fill it, at 40 packets each.

The probes and the switches that were tried on 50 machines are in `d985aeaf`.
