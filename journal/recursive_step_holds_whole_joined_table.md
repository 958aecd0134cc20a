# A recursion's step holds a whole joined table (open)

- **Found by** a model that tested the fix in [nested_subquery_changes_between_runs](nested_subquery_changes_between_runs.md), which brought it in.
- **Shows:** a short recursive walk over 600,000 rows that are joined to a small `array_agg` fails with `53200` on nodes of 256 MiB. So does a `LATERAL` over a window with two outer conditions.
- **Cause:** `operator/choices.rs` holds the largest part that stands alone, and not only the one that chooses.
- **No fix was tried,** and the fix that caused it stays, since the old bug deleted wrong rows. Holding the lowest part that chooses should cure the first form.
- **Test:** `tests/faults/open/recursive_step_holds_whole_joined_table.py`.
