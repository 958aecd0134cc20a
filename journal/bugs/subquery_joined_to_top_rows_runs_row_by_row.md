# A subquery that is joined to a top 20 ran row by row

- **Found by** a model that tested the fix in [recursive_step_holds_whole_joined_table](recursive_step_holds_whole_joined_table.md), which brought it in.
- **Showed:** a subquery with `ORDER BY .. LIMIT 1` over a table joined to a top 20 took 28 s for 5,000 outer rows. Before, it took 0.4 s.
- **Cause:** the top 20 is now held without the join. `optimize/unnest.rs` took held rows for a list whose order counts, so the join ran for each outer row.
- **Fix:** a sorted limit over a table that is joined to held rows is answered for many outer rows at once.
- **What is left:** without `ORDER BY` it still runs row by row. A recursion that is joined to `DISTINCT ON` or a window over a table computes that in every step, as in 0.2.0.
- **Test:** `tests/faults/long/subquery_joined_to_top_rows_runs_row_by_row.py`. It bounds a time, so CI does not run it.
