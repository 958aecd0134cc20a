# A REPEATABLE READ block saw a commit that began after its first query

- **Found by** `savepoints.story`, once, on a busy host. The failed first query in that story had nothing to do with it.
- **Showed:** beside restarts of a node, 75 of 1,541 blocks saw an update that was sent after their `SELECT 1` had been answered.
- **Cause:** a snapshot's time is above every owner's clock, but owners heard of that time only at the first read. Until then one whose clock lagged could commit below it.
- **Fix:** before a block's first answer, its node asks every owner for the time once more, which takes each past the snapshot (`Session::fix_snapshot`).
- **Not chosen:** skipping that round where the clocks seem close. No node can tell how far another lags.
- **Cost:** the requests and rounds of a second snapshot, once for each REPEATABLE READ block. Lone statements pay nothing.
- **Fixed later:** [cursors](cursor_shows_second_commit_without_first.md), and [a node that gets its first tablet just then](snapshot_shows_later_commit_after_takeover.md).
- **Test:** `tests/faults/fixed/snapshot_shows_later_commit.py`.
