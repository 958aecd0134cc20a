# A repeated subquery holds a huge choice

Not fixed.

- **Found by** a model that fixed [recursive_step_holds_whole_joined_table](recursive_step_holds_whole_joined_table.md), which lists the forms.
- **Shows:** a recursion that reads two rows of a view of 400 MB fails with `53200` on nodes of 256 MiB, if the view has a limit, is `MATERIALIZED`, or numbers rows that have no key. 0.2.0 answers all three.
- **Cause:** such a view must give the same rows in every run ([nested_subquery_changes_between_runs](nested_subquery_changes_between_runs.md)), so `operator/choices.rs` holds it. Held rows cannot spill.
- **Why it is left:** running the view anew each time, as 0.2.0 does, gives wrong answers, which is worse than an error. A fix must let held rows spill, which was not tried.
- **Way round:** leave wide columns out of the choice and join them afterwards, or store the choice in a table first.
- **Test:** `tests/faults/open/repeated_subquery_holds_huge_choice.py`.
