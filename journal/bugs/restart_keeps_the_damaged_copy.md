# A restart kept the damaged copy of a shard

- **Found by** a model that tested storage.
- **How it showed.** A shard was repaired and `status` was healthy. A power cut brought the damaged file back, and the node deleted the repaired one. Two more losses then destroyed rows.
- **Cause.** A starting store kept whichever copy's name sorted last, and checked neither.
- **Fix.** It checks the copies, syncs a sound one, and only then deletes the others. If none is sound, it deletes none.
- **Cost.** A start reads each shard that it has twice.
- **Tests.** `of_two_copies_a_start_keeps_the_sound_one` and `a_start_that_can_check_neither_copy_deletes_neither` in `crates/rows/tests/bad_disks.rs`.
