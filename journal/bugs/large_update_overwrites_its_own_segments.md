# large_update_overwrites_its_own_segments

**Found by** a model that tested loads and segments.

**Showed.** An acknowledged `UPDATE` of a whole table destroyed a third of its rows, with no fault. `status` stayed healthy.

**Cause.** Each run took 256 of its task's 2^20 segment ids, and neither bound was checked. A task's 4,097th run took the next task's ids, and stores replace a shard with any later one of its name. Audits asked for shards only by name.

**Fix.** Every job, load and task draws from one bounded counter, `Ids`, and fails at its end. A load also refuses a run whose ids it has seen, since a node of 0.4.0 may run its task during an upgrade.

For damage that is already there, from version 5 an audit names each shard's checksum, and the store compares it with the file's label. `scrub` counts such files, `status` names the rows, and `accept-loss` gives them up. Caches go by the checksum too: with the other segment's cached index, a lost row had looked deleted.

An audit reads no label itself, so that it never waits for a disk. At first a scrub just after a restart therefore found nothing. Stores now remember what was asked for, and tell the owners when a label disagrees.

An index build has the same tasks. A covering index over the same long rows was built by hand afterwards, and a scrub found no damage.

**Cost.** A store keeps each label in memory, with the checksum asked for: about 100 bytes more for a file.

**Test.** `tests/faults/fixed/large_update_overwrites_its_own_segments.py`. `crates/rows/tests/rows/loads.rs`, and `tests/faults/long/overwritten_segments_look_healthy.py`, which has the real 0.4.0 do the damage.
