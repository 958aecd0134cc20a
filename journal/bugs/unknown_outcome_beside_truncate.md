# unknown_outcome_beside_truncate

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** A one-row `INSERT` that raced with `TRUNCATE` failed with 40003 on a healthy cluster.

**Cause.** It reached the old storage as that was destroyed. See [unknown_outcome_behind_truncate](unknown_outcome_behind_truncate.md).

**Fix.** The same: the statement is now planned again.

**Cost.** None.

**Test.** `a_write_that_never_ran_is_not_in_doubt_when_its_table_goes`.
