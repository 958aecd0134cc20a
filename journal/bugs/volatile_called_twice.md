# volatile_called_twice

**Found by** a model that tested queries.

**How it showed.** `nullif(random(0, 1)::real, 1.0)` returned 1, and a random jsonb of 0 or 1 was in neither of ('0', '1'). `CASE` on a jsonb did the same.

**Cause.** These forms were rewritten with copies of their operand.

**Fix.** `nullif` across two types is an expression of its own, and IN and CASE on jsonb take the forms that compute their operand once. BETWEEN, and IN on rows and arrays, still repeat it, as PostgreSQL's do.

**Test.** The last part of `tests/sql/volatile.slt`.
