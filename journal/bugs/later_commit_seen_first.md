# A query saw a commit without an earlier one

- **Found by** a model that reviewed the known limits.
- **Showed:** soon after a start, one writer set `a` through one node and then `b` through another. A query whose node stalled saw `b` ahead.
- **Cause:** a snapshot is the highest clock of its tablets. Until the slower tablet hears of it, that one can still commit below it, while the
  faster already commits above it. Both writes overlap the query, and only their client knows their order.
  That needs clocks which differ by more than a commit takes. A start moved one clock 3 s ahead, and a takeover up to 1 s. Others followed only when they
  heard from it, and all then counted their readings until the cluster's time arrived, so a busy node's ran ahead.
- **Fix:** the leader spreads each leap to every node before its asker makes it, and heartbeats repair a lost message. A leap is one number, the *horizon*: clocks read
  halfway between the cluster's time and that, so they go on ticking. A reading costs one more load, from the same cache line. A takeover costs one more round trip to the leader.
- **What remains:** true skew, which is about a message's travel time, or up to 2.5 s while a monotonic clock runs fast.
- **Tests:** `crates/control/tests/plane/time.rs`, and `tests/faults/long/later_commit_seen_first.py`.

## A margin that cost too much

A last run whose monotonic clock raced during a leap could be up to 1.25 s past the other clocks. The first fix had every start leap over that too, and wait where that would gain time.
Starts in quick succession then took 1.5 s each, and the 1,290 of `crash_loop_loses_intact_logs` 20 minutes. So the margin is again 3 s past the cluster's time and 0.1 s past the clocks.
Any id that a live node or a tablet has seen is passed exactly. Another would have to be drawn again to the microsecond.

## Other ways to leap, argued only

- Telling all nodes, and then standing still as before, leaves the counting: the script's two owners both hear of the leap at once, and still disagree.
- Moving the cluster's time itself makes leaps add up. A crash loop would then use up the hour that a restore allows for them.
- Waiting for every node's answer makes a takeover wait for a dead one, and gains nothing: those that have answered already issue times above the leap.
- Each new owner telling all nodes itself costs a handshake for each pair, at the moment when hundreds of tablets change hands.

## An exact check, which failed

A snapshot is safe if no write above it was acknowledged before all its tablets had heard of it. So we built that check for READ COMMITTED. A second round
told the tablets the snapshot, a third asked each for visible writes above it, and any such write meant a new snapshot, up to 50 times. Guessed snapshots were turned off.

The fault test then passed. But the check passes only while two of the reader's rounds are quicker than one write. These are the answers in 15 s to a query of two tables:

| Writers | Every link 20 ms, without | With the check | Only the reader's node 50 ms away, without | With the check |
|---|---|---|---|---|
| 0 | 100 | 60 | 67 | 45 |
| 2 | 83 | 55 | 53 | 13, and 1 gave up |
| 8 | 78 | 55 | 51 | 0, and 2 gave up |

So a node that is far away, or slow, could not read a busy table at all. To answer anyway after some tries would leave the bug for the stalled reader that shows it.
REPEATABLE READ would need the same quiet from every tablet in the cluster.

## Other exact ways, argued only

- Restarting only for writes below each tablet's clock as first seen is bounded, but finds just the writes that were acknowledged before the query began. Those are already seen.
- Leaving out what a tablet committed after it was first asked fails too. The tablets are asked at different moments, and both writes can fall between those.
- Holding writes until all tablets have heard the snapshot is exact, but every query would then delay writers, and a snapshot must block none.
- Delaying each commit's answer until all clocks have passed it needs a bound on skew, on which nothing may rest here.
- One node that hands out all times would be exact, and every commit would wait for it.
