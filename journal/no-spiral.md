# No spiral

Two studies saw takeovers feed themselves. Forty-eight starved nodes made 20,000 in seven minutes, and a load on 24 nodes with `--rtt 10ms --jitter 8ms` failed with `40003`.
All were *evictions*: control took a stalled tablet from an owner that "cannot reach its stores".

## Owners that are only behind

A tablet that waits in its owner's queue is stalled too. When three members of a group stalled alike, control waited 15 s, and then evicted all their stalled tablets at once.
Each went to the back of another queue, and the work done on it was lost. Once the queues are longer than the backoff's 32 s, that never ends.

`control/src/leader/eviction/tests.rs` runs the real balancer against twelve owners that each have 100 tablets to open.

| | Each opens one a second | One opens none, and the others five a second |
|---|---|---|
| As it was | 23,460 evictions in ten minutes, and no end | 406 evictions, 31 s |
| **16 under way for each owner, and one in 15 s from an owner that opens others** | 79, and all are open in 112 s of the least 100 | 112, 25 s |

An opening is saved on six stores, so it proves that its owner reaches them. Asking the owner to ping them would not: a hung owner's pings come back too.

**Real nodes did not repeat the spiral,** so the model is our only evidence that this was its cause. Forty-eight with up to 1,800 tablets, on three or four busy cores and stopped at random for up to 1.6 s,
made ten evictions in 90 s, and were healthy 3.5 s after. Few of their tablets were opening at once. The study had about ten times as many.

## Jitter on every link

This did repeat. The load's tablet was evicted after 12 s, and then seven more times, since no successor read the first pages of its log in time. The cause lay lower: **bulk had 1% of each link.**
Jitter looked like a queue, so the limit stayed at its floor of six packets a round trip. Both allowances for foreign delay go by the best rate seen, and no node had ever seen one.

A queue of the node's own making is steady. At the floor, jitter is not: some packets come in under half the time of most. That is now measured there, and added to the target.

| On the model: 1 Gbit/s, and a round trip of 10 ms | Links used before | Now | Renewals' p99 above the round trip, before and now, ms |
|---|--:|--:|--:|
| 3 ms of jitter | 16% | 83% | 6; 13 |
| 8 ms | 1.0% | 72% | 16; 24 |
| 8 ms, while nodes serve updates | 0.7% | 47% | 16; 21 |
| 20 ms, on a round trip of 40 | 0.4% | 9% | 39; 39 |
| None, on 10 Mbit/s and 20 ms | 94% | 96% | 27; 60 |

The last row is the price: a thin link's own bursts pass for jitter. Measuring only at the floor itself left serving nodes at 0.6%, and at twice the floor does not. Short paths are left out, since serving nodes are often at the floor there, and their updates need the short queue.

In the lab, on a host with a load average near 70, the load of 2 million shipments now ends within three minutes. Sound owners still lost 12 tablets meanwhile.

An owner's allowance for a full link also counted only the queue, and not the round trip, and so was a third of what a record took.

## A takeover that took 2 s

Two seeds of 220 of `zone-loss` failed a write. A node that had once been answered through a relay kept using it. When the relay's zone stopped, the request was sent again after a second to a random voter, which could be in that zone too.
The first three routes now avoid nodes that the map shows as down, and those already tried. Later ones do not, or an old map could hide the only nodes that answer. All 220 seeds pass.
