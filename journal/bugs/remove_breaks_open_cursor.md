# `remove` breaks an open cursor (open)

- **Found by** a model that tested the fix of [segments_of_kept_snapshot_are_not_repaired](segments_of_kept_snapshot_are_not_repaired.md), which brought it in.
- **Shows:** `remove` ends beside the cursor. Once that node is stopped, the next `FETCH` fails with `58000`.
- **Cause:** only the snapshot's segments had kept the node, and with it the cursor's workers. They now move.
- **Tried, and undone:** counting a vacated store while an older time is pinned. The script passed, but an idle snapshot then held up `remove` in one run
  and not in another. A removal must wait for the node's workers themselves. The first fix is kept, since without it a snapshot's segments are never repaired.
- **Test:** `tests/faults/open/remove_breaks_open_cursor.py`.
