# Before `finalize`, drained nodes took a cursor's shards along

- **Found by** a model that read the fix to [idle_snapshot_holds_up_drain](idle_snapshot_holds_up_drain.md).
- **Showed:** three drains ended beside an open cursor. With those nodes stopped, it failed with `58000`.
- **Cause:** an old store may leave because a scan that misses it is planned again. But that needs version 5.
- **Fix:** until then, an old store counts as needed while the snapshot is open, and `status` says so.
- **Cost:** before `finalize`, `drain` and `remove` wait for open snapshots, as in 0.4.0.
- **Test:** `tests/faults/long/removes_before_finalize_break_cursor.py`, which now mixes this release with 0.5.0.
