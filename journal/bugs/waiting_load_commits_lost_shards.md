# waiting_load_commits_lost_shards

**Found by** a model that tested loads and segments.

**Showed.** Three disks were replaced, one at a time, while a load waited for a lease. It was acknowledged with three shards of six.

**Cause.** The load checked its shards before its last wait, which has no bound.

**Fix.** It checks and mends them again after all waits. With fewer than four left it fails with `40001`.

**Cost.** One more round trip to its stores while a load holds its range.

**Test.** `tests/faults/fixed/waiting_load_commits_lost_shards.py`.
