# large_delete_fails_on_nearly_full_disks

**Found by** a model that tested loads and segments.

**Showed.** With all disks just inside their reserve, a `DELETE` of 400,000 rows failed with `53100`. Smaller ones worked.

**Cause.** A load's segments never used the reserve, tablets counted every load as adding rows, and one that was short of room would not flush ahead of a load.

**Fix.** Runs and merges of only deletions may use the reserve. A tablet admits such a load, and flushes into the reserve ahead of it. If a store fails meanwhile, the mend still finds no room, and the statement must be repeated.

**Cost.** None.

**Test.** `tests/faults/fixed/large_delete_fails_on_nearly_full_disks.py`, and `large_delete_waits_for_flush_on_full_disks.py` beside it.
