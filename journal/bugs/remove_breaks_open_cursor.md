# `remove` broke an open cursor

- **Found by** a model that tested the fix of [segments_of_kept_snapshot_are_not_repaired](segments_of_kept_snapshot_are_not_repaired.md), which brought it in.
- **Showed:** `remove` ended beside the cursor. Once that node was stopped, the next `FETCH` failed with `58000`.
- **Cause:** only the snapshot's segments had kept the node, and with it the cursor's workers. They now move.
- **Fix:** a node counts the queries of other gateways that have workers on it. While it is being removed and has any, it tells the leader that it is in use.
- **Tried, and undone:** counting a vacated store while an older time is pinned. An idle snapshot then held up `remove` in one run and not in another.
- **Not done:** refusing new workers on a node that is leaving. A query that was planned just before, and cannot run again, would fail. Every census looks for workers instead.
- **Cost:** an open cursor holds up `remove`, as in 0.4.0, and `status` says so. `drain` does not wait, since the node goes on running.
- **Test:** `tests/faults/fixed/remove_breaks_open_cursor.py`.
