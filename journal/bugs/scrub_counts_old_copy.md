# `scrub` goes on exiting with 1 while `status` is healthy (open in part)

- **Found by** a model that tested the operator's commands, once. Another found two ways to repeat it.
- **Shows:** every `scrub` counts the same damaged files, and nothing rebuilds them.
- **Cause:** the tablet's latest manifest does not name them, and a snapshot keeps them. Those that the snapshot reads are [now repaired](segments_of_kept_snapshot_are_not_repaired.md):
  of 24 damaged files none or one is left, where all were. The old copy of a moved shard is kept only in case an earlier scan looks for it, and still counts until the snapshot ends. No data depends on it.
- **A fix** needs a stricter question from a store to the owners, for its damaged files.
- **Test:** `tests/faults/open/scrub_counts_old_copy.py`.
