# A view with a volatile column computed rejected rows (open)

- **Found by** a model that tested the fix in [random_sample_is_drawn_again_for_each_row](random_sample_is_drawn_again_for_each_row.md), which brought it in.
- **Showed:** `22012` from rows that the subquery's own filter rejects, and a one-row lookup that read the whole view.
- **Cause:** any volatile item was run once and held, out of the filters' reach.
- **Tried, and undone:** holding only an item that picks its rows at random. That [gave wrong answers](volatile_column_is_drawn_again_for_each_match.md). Filters would have to be pushed into the item before it is held.
- **Test:** `tests/faults/open/volatile_view_computes_rejected_rows.py`.
