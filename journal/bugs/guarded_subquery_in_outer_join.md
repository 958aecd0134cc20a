# guarded_subquery_in_outer_join

**Found by** a model that tested the fixes to queries.

**How it showed.** CASE over a subquery in an outer join's ON was refused with 0A000.

**Cause.** The new guard was a step that an outer join cannot place.

**Fix.** Subqueries there are not guarded.

**Test.** `tests/sql/guards_reach.slt`.
