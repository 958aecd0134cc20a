# removal_takes_shards_of_running_copy

**Found by** a model that tested loads and segments.

**Showed.** `remove` took out three nodes with shards of a slow `COPY`, which then failed.

**Cause.** A run's stores were held while it was written, and again once the sorter had collected it, which takes more rows. Whole ranges and index builds collected no run until all tasks had ended, and a restore from an archive held none.

**Fix.** A run that the load's own node writes counts for the load from its first shard. Other tasks hold their stores until they answer, and the load holds them as soon as it has that answer.

**Cost.** A removal waits for such a load, as documented.

**Test.** `tests/faults/fixed/removal_takes_shards_of_running_copy.py`. No test removes a node during a whole range, an index build or a restore.
