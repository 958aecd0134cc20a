# repair_of_two_shards_needs_room_for_both

**Found by** a model that read the code for repairs.

**Showed.** With two nodes dead and room on only one other, no segment got its fifth shard back. Segments that could be mended waited for ever behind four that could not.

**Cause.** A repair placed all of a segment's missing shards or none, and each job took the first four segments.

**Fix.** After `53100` it tries each shard alone. Each job goes on after the last segment that was tried.

**Cost.** None.

**Test.** `tests/faults/fixed/one_full_disk_stops_rebuild.py`, by a model that tested the core under faults. Also `two_lost_shards_are_rebuilt_as_far_as_there_is_room` and `segments_that_find_no_room_hold_up_no_others` in `crates/rows/tests/rows/placement.rs`.
