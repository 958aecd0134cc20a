# Waiting

## The problem

Thousands of connections that each inserted a row and then updated one hot row committed 3 to 5 times a second, against 400 in the other order.
Overlapping ranges fell from 3,100 a second to 17. There were four causes, all read from the code:

- Every waiter that held anything searched for a deadlock, and was told of everyone ahead of it. Each of those was then asked in turn.
- A range was entered in the queue of every stretch that it covered, and a cut copied a queue. With 10,000 ranges that is millions of entries.
- A holder that had to wait looked at every waiting range, to see whether it might go first.
- The grant of a lease with a `request_id` woke every waiter, in case one was its own retry. Nobody had reported this one.

The large test had 20,000 waiters, but they held nothing and had no gateway.

## The line

| Option | Why not |
|---|---|
| Keep edges to each waiter's direct predecessors, and splice them when one leaves | Linear for exclusive claims. But n shared ranges before m exclusive rows need n × m edges |
| A tree of arrivals in blocks of 2^k, each sorted by key | Exact in log² n, and far more code |
| **One interval tree, and each waiter follows one claim** | Chosen |

These were argued. A waiter follows the last conflicting claim ahead of it, and looks again only when that one is freed, as a SAT solver watches
one literal. It must be a late one: if all followed the holder, each release would wake them all. The search for the last is cut off
after 64 nodes, since from the middle of a line the bounds prune badly.

No crate that we knew has an interval tree that also prunes by a second order, so it is a treap of our own. Exclusive rows stay in a plain map,
and a grant that meets nobody does the same two lookups as before.

What is left: many short ranges ahead, mixed by key with many long ones behind, defeat both bounds. Then one look can visit every waiter.

## Ranges that cross tablets

With all that in place, 10,000 clients on one hot row did 522 a second to 64 clients' 535. But mixed ranges fell from 18,100 to 2,800, and the profile was flat.
We had guessed at the tree. In fact load had cut the table into 14 tablets, and a range that crossed a cut went to the back of the second line
while it held its part of the first.

Giving it the place of its first arrival brought mixed ranges to 10,100 against 10,700. Exclusive ones then showed 325 against 2,800, in 24 tablets.
On the tests' simulated network, where a rate counts only round trips, for ranges of 200 of 5,000 keys:

| A second, with 32, 200 and 3,000 clients | 1 tablet | 24 | 60 |
|---|---|---|---|
| Keeps its place, but joins each line only when it gets there | 1,071; 1,183; 1,247 | 674; 751; 883 | 290; 219; 65 |
| Reserves the later lines at once, unless the tablet must first save a ceiling | The same | 641; 672; 510 | 391; 32; 24 |
| Always reserves, and a reservation that is in someone's way is dropped | The same | 659; 708; 714 | 392; 435; 252 |
| **A reservation goes back into the line instead** | The same | 654; 655; 717 | 388; 416; 441 |

Without reservations, a later request takes the far end of an earlier one, and then waits with that in hand, so all holders form one chain. Taking the
leases themselves at once would deadlock clients that keep an order. The two middle rows show how little disorder it takes: each lost reservation caused
more, 2,450 in that run.

A cut through ranges costs round trips whatever we do: 2,560 a second with 10,000 clients, where 64 did 4,490 on the fresh table. So load no longer splits a tablet
whose claims are mostly waiting ranges.
That gave 6,670 with 10,000 clients and 8,790 with 64: 76%, where the goal is 80. The figures from clusters are single runs of pgbench on 22 quiet cores.

## Deadlocks

A chain of waiters always ends at a holder, so a cycle is a cycle of holders. The waiters between them never need a name.

| Option | Why not |
|---|---|
| The same search, sooner, and skipping waiters | Still a timer and a round trip for each wait. And a gateway cannot see one request begin its second wait |
| Follow only the claim that each waiter follows | A cycle through one of two sharers is hidden for as long as the other is idle |
| Search backwards, from what the waiter holds | The holder of the hot row has 10,000 behind it |
| **The owner names holders** | Chosen |

Within 4 ms of a new wait, the owner tells the gateways of the holders in its way, in one message for all. Nearly always such a holder is not waiting, and
that is the end. Otherwise its gateway gathers the waiting holders that it can reach. Only if it meets one twice does it ask for exact edges, and it
asks twice: the old search joined answers from different moments, so a wait that had timed out could still close a cycle.

Exactly whom a range waits for through other waiters takes a pass over the whole line. We first meant to pay for that and ration it. But such an edge
never needs a victim. If a cycle has one, its waiter can be let past the line instead, as PostgreSQL reorders a queue. That is harmless when
wrong, so the edge may be a guess: everything held within the reach of the overlapping waiters ahead. The guess must respect the order of the line, or
one table-wide waiter at the back would put everyone on a cycle.

Sharers of one row that all upgrade wait each for all the others, which is n² edges. The owner sees that case by itself, and fails the newcomer at once.

Forty deadlocks between two nodes and two tables were broken in 9.6 to 20.2 ms, with a median of 12.7, on a machine that had more work than cores.

## Outcomes behind a long wait

Each request carries the oldest identity that its gateway may still send. One waiter held that mark down at every tablet, and logs grew from 0.2 to 270 MiB in 40 s.

| Option | Why not |
|---|---|
| A mark for each tablet | The waiter's own tablet is the busy one |
| After a second, wait with a plain lock and then send the write | Those writes no longer share a record. A backlog would drain at one fsync each, so newcomers would wait over a second too, for ever |
| Take a new identity every second | Polling, with a record for each poll. A tablet that is down would still hold the mark |
| List the exceptions in each request | 10,000 of them |
| **The owner asks, when outcomes pile up** | Chosen |

The answer lists every open request, so the owner asks again only when the pile has doubled. Listing only those for its own keys would be shorter, but
after a merge one half's mark would refuse the other half's requests.

## Time limits

A request's patience with a missing owner was 20 s from its first trouble, and a redirect did not renew it. Now a new epoch does, and so do 3 s spent
at an owner. The hunt for siblings found two: a connection that broke twice failed a wait the same way, and each move restarted `lock_timeout`.

Only owners kept time limits, so with no owner there was none. Every explicit acquire has a limit, and a timer for each would tax the main job. The
gateway's tick wakes those that are overdue instead.
