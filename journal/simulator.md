# Simulating the production code

We wanted to kill and freeze real nodes inside one thread, and have a seed replay.

## One runtime or many

With one tokio runtime, a dead node's tasks go on running and a frozen node's timers go on firing, unless every
spawn in every crate, and in the Raft library, goes through a wrapper of ours. With one runtime for each node, a
kill is a drop and a freeze is a skipped turn, and the code under test needs no change. The price is a turn for
every node every 1 to 3 ms, busy or not. We argued this and built only the second. turmoil works the same way, but
the transport already had an in-memory network, so it would have added only the loop.

Two things stood in the way of replay. Each paused runtime has its own idea of an `Instant`, so the network now
takes its clock from outside. And tokio wakes a channel's watchers in a random order, seeded through the standard
library's hash keys and a global counter. The simulator supplies its own `getrandom`, and runs each seed in a new
process, which also contains hangs and leaks.

## A clean run meant little

The first 4,000 seeds found no wrong answer. Planting bugs showed why not to trust that: with confirmations
removed altogether, 600 seeds still gave no wrong answer. A deposed owner gives a stale answer only if someone
asks it, and every client on a cut-off node was soon stuck in a write. Adding readers that time out, and clients
that hang up, took that bug to 12 failures in 492 seeds.

A restarted store that confirms needs more: the owner cut off with one other node, a takeover, and then a third
node restarting on the owner's side. Independent faults did not produce that in 600 seeds, so it became one fault.

## What it found

Most of these came only once the workload went beyond transfers and single leases.

| Finding | Cause |
|---|---|
| An acknowledged write was lost (2 in 14,000 seeds) | A table being dropped took a prepare after it had reported none. The other participant saw the table gone and aborted, while the gateway had both votes. |
| A client got a token that never existed | A named batch was retried after one of its leases had ended. Owners returned the surviving tokens, and the gateway returned its own. |
| A scan failed with missing shards, with no fault at all | After a move, the new owner let stores delete a segment that a running scan still used. |
| A log could not be read after only two losses | A store that restarted on a full disk could not record its new run, and so later passed for a third wiped disk. We had seen this case and judged it too unlikely to matter. |
| An update was lost within one lease (1 in 100,000) | A cancelled write of unknown outcome landed between the same connection's next read and its commit. |
| A dropped table came back, empty (1 in 100,000) | A late copy of the command that had created it. |
| A removed node never exited (5 in 100,000) | It did not learn of its removal, so its clients waited for ever. |
| Six live nodes, and no progress | Two of them were draining, and control offers fresh groups only while five are not. |
| A node never rejoined | It was marked down, and all three nodes that it watched had restarted, so it ignored their news of the map. |
| No leader was ever elected | The leader's disk was rolled back in the middle of a change of voters. |
| A cold start waited for ever | It waited for a voter that had already been removed. |
| A gateway spun for ever (4 in 7,000) | Its detour round a cut link led through a node that was down, and with no other node left it kept that one. The four seeds hung before the fix and passed after it. |
| A drain could not be undone | The check for too few nodes applied in both directions. |

The first 100,000 seeds, at `57a75e5`, had the seven failures marked so above. Those fixes were not replayed on their seeds.

Twice the checker was wrong. It first called any `72000` without a fault a failure, but a move may end a snapshot.
It also called any `40003` without a fault a failure, and now accepts one that overlaps the dropping of a table.

Accepting every `72000` then went too far. It is now accepted only if a tablet changed owner during that read, and a planted
bug shows that this check can fail. Another was planted because none had simply lost an acknowledged write.

The first fault for merges made about 8 in 1,000 seeds. Longer runs with slower clients made 30. The balancer had been
parting the tablets before they could merge; gathering them again and again made about 250.

## A second 100,000 seeds

At `0d04ae9`, only seed 84,772 failed: a store refused a token, which no owner should cause. The owner had been deposed, and
its own store had missed the seal but taken the successor's appends, we infer. So the write was rightly refused, by the last
line of defence. A store now seals a tablet's earlier logs when it sees a later one, and the seed passes with the checker unchanged.
A direct test now makes a store miss the seal, and gets the refusal by token when the fix is taken out.

## What reading found and the simulator had not

A review suspected five faults. Each got a test first, in `tablet/tests/owner`, and four of those failed.

| Suspicion | The test showed | Change |
|---|---|---|
| A revocation has no identity | A copy held in a cut link ended the next holder's lease | It finds the leases, then ends them by token. An identity would have needed its own rules for splits and merges; this was argued |
| A detour lets a cancellation overtake or trail | It failed the transaction's next wait with `57014` | The gateway asks again when it did not cancel |
| A merge joins two parts of one named acquire | The second part got `40003` | It adds to the first part's outcome, as a release already did |
| Loaded rows report too early a time | An older snapshot locked one without `40001`. Following that up gave worse: such a snapshot's read cached the row as absent, for every later reader | The tablet remembers when it last adopted a load |
| A lease lost in one tablet passes after a merge | It does not. The update is lost only with both guards taken out: the wait for a lull, and passing no transaction on | None |

The simulator has no `COPY`, accepts any `57014`, and accepted that a failed revocation might strike at any later time. It no longer
accepts the last.

## A hundred thousand seeds with removals, foreign disks and wrong clocks

After a few thousand clean seeds for each of those changes, the first full run failed two. In 16588 every voter was draining, and nobody replaced them
([removal.md](removal.md)). In 33048 repeated damage made a cluster refuse its own disk ([cluster-identity.md](cluster-identity.md)). Neither lost data.
With both fixed, seeds 0 to 99,999 passed at `c8c9934`.

## How many seeds the quick test needs

It demands that its seeds reach enough splits, merges and so on. One build made only 5 merges in seeds 0 to 199, where 8 were demanded, though every seed kept every promise.
Merging had not broken: the same build made 96 in the next 400. A few seeds make most merges. In 48 other runs of 200 seeds, on a build that passed, there were 5 to 184.
So the test now runs seeds 0 to 399, and demands twice as much of everything.
