# large_delete_on_full_disks_fails_if_store_dies

**Found by** a model that read how loads commit.

**Showed.** On nearly full disks, a large `DELETE` failed at `COMMIT` with `53100` after one of its stores died.

**Cause.** Its segments may use the disks' reserve, but their repair could not.

**Fix.** If no store has room, a segment that only deletes is rebuilt by the mending node, and put into the reserve.

**Cost.** None.

**Test.** `tests/faults/fixed/large_delete_on_full_disks_fails_if_store_dies.py`.
