# A rehearsed subquery ran out of memory

- **Found by** a model that tested the fix for [list_behind_or_exhausts_gateway](list_behind_or_exhausts_gateway.md).
- **Showed:** 53200 from a subquery with 640 MB of computed values, which one row or none reached.
- **Cause:** a rehearsal only counts values, and the plain join holds them.
- **Fix** (`query/src/statement.rs`): a query that runs out of memory after a rehearsal runs again with guarded joins.
- **Cost:** the time and memory of the first try.
- **What is left:** a query that has sent rows, or calls the session as `nextval` does, cannot run again, and still fails.
- **Test:** `tests/faults/fixed/rehearsed_branch_runs_out_of_memory.py`.
