# A list in a subquery lost the order of a window

- **Found by** a model that tested the fix in [recursive_step_holds_whole_joined_table](recursive_step_holds_whole_joined_table.md), which brought it in. No release has it.
- **Showed:** in a correlated subquery, `ARRAY(..)`, `string_agg` or `lag() OVER ()` over rows that a window had ranked took them by primary key. A list of the best three was not in their order.
- **Cause:** `operator/choices/ties.rs` broke ties by the key alone, though the window beneath had sorted the rows.
- **Fix:** the partition and order of each window beneath go before the key. Holding such rows would have brought back the `53200`.
- **Cost:** a longer sort key.
- **Test:** `tests/faults/fixed/list_in_subquery_loses_order_of_window.py`.
