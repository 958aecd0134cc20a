# A query saw a commit without an earlier one (open)

- **Found by** a model that reviewed the known limits.
- **Showed:** soon after a start, one writer set `a` through one node and then `b` through another. A query whose node stalled saw `b` ahead.
- **Cause:** a snapshot is the highest clock of its tablets. Until the slower tablet hears of it, that one can still commit below it, while the
  faster already commits above it. Both writes overlap the query, and only their client knows their order.
- **Test:** `tests/faults/open/later_commit_seen_first.py`. Writes that share a key or a node keep their order.

## The attempt that failed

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

## Other ways, argued only

- Restarting only for writes below each tablet's clock as first seen is bounded, but finds just the writes that were acknowledged before the query began. Those are already seen.
- Leaving out what a tablet committed after it was first asked fails too. The tablets are asked at different moments, and both writes can fall between those.
- Without the leap at a start the skew is smaller, but a takeover leaps too, and clocks never agree exactly.
- Holding writes until all tablets have heard the snapshot is exact, but every query would then delay writers, and a snapshot must block none.
- Delaying each commit's answer until all clocks have passed it needs a bound on skew, on which nothing may rest here.
- One node that hands out all times would be exact, and every commit would wait for it.
