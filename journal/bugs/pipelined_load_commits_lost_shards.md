# A pipeline committed a load whose shards were gone

- **Found by** a model that tested the core.
- **Showed:** a `COPY` with no `BEGIN`, and then an update that waited while three disks were replaced in turn. Both were acknowledged, and the loaded rows gave `58000` for good.
- **Cause:** a load's shards were last checked when its keys were leased. Outside a block that is at the end of the `COPY`, any time before the commit.
- **Fix:** they are checked and mended again just before each prepare, after every wait.
- **Cost:** one more round of questions to the stores in a load's commit.
- **Test:** `tests/faults/fixed/pipelined_load_commits_lost_shards.py`.
