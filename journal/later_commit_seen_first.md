# A query saw a commit without an earlier one (open)

- **Found by** a model that reviewed the known limits.
- **Showed:** soon after a start, one writer set `a` through one node and then `b` through another. A query whose node stalled saw `b` ahead.
- **Cause:** a snapshot is the highest clock of its tablets. Until the slower tablet hears of it, that one can still commit below it, while the
  faster already commits above it. Both writes overlap the query, and only their client knows their order.
- **Why it is not fixed:** we argued each way out, and built none.
  - Without the leap at a start the skew is smaller, but a takeover leaps too, and clocks never agree exactly.
  - Telling the tablets the snapshot before reading leaves the same gap, while that message is on its way.
  - Asking again until nothing was written in between never ends on a busy table.
  - Holding writes from the first question until the snapshot is known is exact, but a paused reader would stop writers.
  - Delaying each commit's answer until all clocks have passed it needs a bound on skew, on which nothing may rest here.
  - One node that hands out all times would be exact, and every commit would wait for it.
- **Test:** `tests/faults/open/later_commit_seen_first.py`. Writes that share a key or a node keep their order.
