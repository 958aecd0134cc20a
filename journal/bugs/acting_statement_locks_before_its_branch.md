# A statement that acts takes the leases of a subquery that no row reaches (open)

- **Shows:** a needless wait or `55P03`. No row is wrong.
- **Cause:** the dry run of [write_locks_before_its_branch](write_locks_before_its_branch.md) cannot foresee a random value, a sequence's, or what an
  upsert returns. After a call that acts, the real run could not start again if it had to. A cursor's query may have no last row, so there the dry
  run gives up after 100,000. In each case all stages run.
- **Fixed in part:** `pg_sleep`, `currval`, `lastval` and a transaction's advisory locks do not keep a statement from starting again, so it now gets its dry run
  (`tests/clients/test_differential_branch_locks.py`).
- **Rejected, by reading:** leaving out a random branch's stage, and starting again if a row reaches it. The second draw would change the odds, which turns a wait into a wrong answer.
- **A fix** of the rest needs subqueries that stay expressions, and run when evaluation reaches them.
- **Test:** `tests/faults/open/acting_statement_locks_before_its_branch.py`.
