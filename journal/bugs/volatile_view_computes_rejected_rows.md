# A view with a volatile column computed rejected rows

- **Found by** a model that tested the fix in [random_sample_is_drawn_again_for_each_row](random_sample_is_drawn_again_for_each_row.md).
- **Showed:** `22012` from rows that the subquery's own filter rejects.
- **Cause:** a volatile item was run once and held whole, out of the filters' reach.
- **Fix:** only its volatile columns are computed before it is held, and the others after. An earlier try, holding only items that pick rows at random, [gave wrong
  answers](volatile_column_is_drawn_again_for_each_match.md).
- **Cost:** It still reads the whole view.
- **Test:** `tests/faults/fixed/volatile_view_computes_rejected_rows.py`.
