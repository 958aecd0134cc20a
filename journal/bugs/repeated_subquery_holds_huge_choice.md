# A repeated subquery holds a huge choice

- **Found by** a model that fixed [recursive_step_holds_whole_joined_table](recursive_step_holds_whole_joined_table.md), which lists the forms.
- **Shows:** a recursion that reads two rows of a view of 400 MB fails with `53200` on nodes of 256 MiB, if the view has a limit, is `MATERIALIZED`, or numbers rows that have no key. 0.2.0 answers all three.
- **Cause:** such a view must give the same rows in every run ([nested_subquery_changes_between_runs](nested_subquery_changes_between_runs.md)), so `operator/choices.rs` holds it. Held rows could not spill.
- **Fix:** held rows that do not fit go to disk, in their order (`held.rs`). Running the view anew each time, as 0.2.0 does, gives wrong answers.
- **Test:** `tests/faults/fixed/held_choice_spills.py`, and `tests/faults/long/repeated_subquery_holds_huge_choice.py`.
