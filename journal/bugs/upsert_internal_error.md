# upsert_internal_error

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** An upsert failed with `XX000`, "an index entry has no row", after the index's owner had died.

**Cause.** It trusted an entry whose lease it had lost.

**Fix.** As for [false_duplicate_after_lost_lease](false_duplicate_after_lost_lease.md).

**Cost.** The same.

**Test.** `tests/faults/fixed/upsert_internal_error.py`.
