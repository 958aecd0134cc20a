# A cast ran before the subquery that guards it

- **Found by** a model that tested the fix for [list_behind_or_exhausts_gateway](list_behind_or_exhausts_gateway.md).
- **Showed:** 22P02 from `id < 0 OR field IN (SELECT ..) AND value::int > 5`.
- **Cause:** once the subquery was a plain join, the scan got what the alternatives demand of it alone: `id < 0 OR value::int > 5`.
- **Fix** (`query/src/optimize/predicate.rs`): that leaves out whatever may fail and follows a subquery.
- **Cost:** the scan passes more rows. It also does for a computation that follows a test of a left join's right side.
- **Test:** `tests/faults/fixed/cast_runs_before_subquery_that_guards_it.py`.
