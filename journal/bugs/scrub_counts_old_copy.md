# `scrub` went on exiting with 1 while `status` was healthy

- **Found by** a model that tested the operator's commands, once. Another found two ways to repeat it.
- **Showed:** every `scrub` counted the same damaged files, and nothing rebuilt them.
- **Cause:** a snapshot kept them. Those that it reads are [repaired](segments_of_kept_snapshot_are_not_repaired.md). But the old copy of a moved shard stays only in case an earlier scan looks for it, and it counted too.
- **Fix:** a store asks the owners which of its damaged files they rely on. The others count only in the scrub that finds them. They are not deleted, since a scan may still need their sound pages.
- **Cost:** one more message, after `finalize`.
- **Test:** `tests/faults/fixed/scrub_counts_old_copy.py`.
