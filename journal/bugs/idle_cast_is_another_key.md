# idle_cast_is_another_key

**Found by** a model that tested the fixes to queries.

**How it showed.** `SELECT n .. GROUP BY n::numeric(5,2)` failed, for a column of that type.

**Cause.** The fix for [create_table_as_rounds_later_writes](create_table_as_rounds_later_writes.md) kept casts that change nothing.

**Fix.** One of a plain column is dropped again.

**Test.** `tests/sql/guards_reach.slt`.
