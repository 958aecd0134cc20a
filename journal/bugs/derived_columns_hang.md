# derived_columns_hang

**Found by** a model that tested queries.

**How it showed.** A chain of WITH queries with four derived columns was planned for ever.

**Cause.** Whether anything awaited a column was found by walking every path between columns.

**Fix.** One pass from the last item finds all awaited columns. The allowance of [join_plan_memory](join_plan_memory.md) bounds the rest.

**Test.** `tests/faults/fixed/derived_columns_hang.py`.
