# A bound on the outer row made a list fail

- **Found by** a model that tested the fix for [list_behind_or_exhausts_gateway](list_behind_or_exhausts_gateway.md).
- **Showed:** 22P02 from `id <= 2000 AND (.. OR id IN (SELECT value::int FROM a JOIN f ..))`, on a row that the list's join drops.
- **Cause:** the bound was carried over to the list's column, and sank beneath that join with the cast.
- **Fix** (`query/src/optimize/predicate.rs`): no test is carried over to a column whose computation may fail.
- **Cost:** such a side of any join is no longer narrowed by the other side's constants.
- **Narrowed** in [computed_join_key_loses_its_filter](computed_join_key_loses_its_filter.md).
- **Test:** `tests/faults/fixed/outer_bound_makes_rehearsed_list_fail.py`.
