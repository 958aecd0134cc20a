# A rehearsal ran a join that no row needed

- **Found by** a model that tested the fix for [list_behind_or_exhausts_gateway](list_behind_or_exhausts_gateway.md).
- **Showed:** a subquery that joins 200,000 rows to themselves on a column of three values did not finish, though no row reached it.
- **Cause:** any equality was taken for a key, so the rows that were read stood for the work.
- **Fix** (`query/src/statement/growth.rs`): a rehearsed join must be on the primary or grouping key of one side, or need only one match of its key.
- **Cost:** a subquery with any other join stays guarded, even if a unique index covers that.
- **Test:** `tests/faults/long/rehearsal_runs_join_that_no_row_needs.py` and `tests/clients/test_differential_branches.py`.
