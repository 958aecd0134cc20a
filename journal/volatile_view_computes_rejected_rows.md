# A view with a volatile column computed rejected rows

- **Found by** a model that tested the fix in [random_sample_is_drawn_again_for_each_row](random_sample_is_drawn_again_for_each_row.md), which brought it in.
- **Showed:** `22012` from rows that the subquery's own filter rejects, and a one-row lookup that read the whole view.
- **Cause:** any volatile item was run once and held, out of the filters' reach.
- **Fix:** only one that picks its rows at random is. A volatile column alone is drawn again for each outer row that matches it.
- **Test:** `tests/faults/fixed/volatile_view_computes_rejected_rows.py`.
