# Deleting rows freed no space on nearly full disks

- **Found by** a model that tested the operator's tools.
- **Showed.** A table was filled until `53100`, and all its rows were deleted. The disks stayed full, and the empty table took no rows.
- **Cause.** Stores refused every shard inside the journals' reserve, also those of a flush of deletions and of the compaction that drops the rows.
- **Fix.** If no six stores have room, those two may use half of the reserve. Below that a shard may take a 32nd of what is free, which
  suffices for deletions, since long logs can have taken the rest. A tablet that has flushed so takes no rows until six stores say that they have
  room, or each round of inserts and deletes would take more. A compaction that fails has its shards deleted at once, and is tried again at a random time.
- **Cost.** On nearly full disks the journals are sure of half as much. A repair of such a tablet may start up to 6 s later.
- **Tests.** `only_deletions_use_the_reserve_and_they_free_their_segments` in `crates/tablet/tests/owner/full_disks.rs`, and
  `tests/faults/long/delete_frees_no_full_disk.py`.
- **What remains.** A compaction frees nothing until it has written all the rows that stay. If a tablet's do not fit half the reserve, more must be deleted.
