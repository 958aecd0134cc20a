# A subquery failed, or ran, though no row reached its branch

- **Found by** models that reviewed earlier fixes and tested beside them.
- **Showed:** errors from an unreached subquery that locks, is correlated, lies within another, or stands behind a volatile condition or `OR`.
  Beside a recursion one ran for no rows. An aggregate that a parameter ruled out failed too.
- **Cause:** a subquery runs before its expression. Two workarounds, masking a row's values and trying the subquery in a stage, each covered a part.
- **Fix:** both are gone. In a branch the error is a value, raised where the result is read (`bind/branch.rs`), so the answer does not depend on
  predicting the branch. The conditions before it only spare work: `operator/apply/guarded.rs` runs it on demand, and halves a batch that fails.
  A locking subquery keeps its error in a parameter, and is skipped if conditions that read no row rule it out.
  Dead branches lose their aggregates again once the parameters are known.
- **Cost:** such a subquery brings its outer rows to the gateway, unless nothing in it can fail. Over 300,000 rows that took 1 to 5 s at opt-level 1,
  and a plain join 0.3 s. Under `SERIALIZABLE` the engine counts it as reading its whole tables. Its error loses the detail line.
- **What is left:** [a locking subquery may lease though no row reaches it](subquery_locks_before_its_branch.md).
- **Test:** `tests/clients/test_differential_branches.py`, `unreached_subqueries.slt`, `guards.slt`, and in `tests/faults/fixed`
  `subquery_fails_before_its_branch.py`, `volatile_case_does_not_guard_subquery.py` and `subquery_is_tried_for_no_rows.py`.
