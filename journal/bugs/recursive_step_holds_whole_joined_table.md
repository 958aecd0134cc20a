# A recursion's step held a whole joined table

- **Found by** a model that tested the fix in [nested_subquery_changes_between_runs](nested_subquery_changes_between_runs.md), which brought it in. No release has it.
- **Showed:** a short recursive walk over 600,000 rows that are joined to a small `array_agg` failed with `53200` on nodes of 256 MiB. So did a `LATERAL` over a window with two outer conditions.
- **Cause:** `operator/choices.rs` held the largest part that stands alone, and not only the one that chooses. It also took every window, list and scalar subquery for a choice.
- **Fix:** where the rows have a key, that is added to the order of a window, a list or a sorted limit, so every run chooses alike and nothing is held. Ranks, exact totals over peers and a scalar subquery's value are no choice. What still chooses is held without what is joined to it.
- **Cost:** a choice that is no longer held is computed in each run, as in 0.2.0, and with a longer sort key. `NOT IN (SELECT DISTINCT ON ..)` over 60,000 sorted rows took about twice as long. A choice that a join would have narrowed is held whole.
- **What is left:** these are still held, and too many rows spill: a `MATERIALIZED` query, a limit, `any_value` and sums of floats, a list with `DISTINCT`, a window that both counts rows and looks at ties, and a choice among rows without a key. So are the rows for which a subquery makes such a choice. See [repeated_subquery_holds_huge_choice](repeated_subquery_holds_huge_choice.md).
- **Test:** `tests/faults/fixed/repeated_query_holds_wide_view.py`; `recursive_step_holds_whole_joined_table.py` in `tests/faults/long`. Beside it, `tied_choice_changes_between_batches.py` checks that each kind of choice is still made once; it passed before too.
