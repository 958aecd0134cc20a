# A view's correlated guard let an error show a hidden value

- **Found by** a model that tested clients' queries and rights.
- **Showed:** a reader's cast failed on a row that the view hid by a scalar subquery, and printed its value.
- **Cause:** that subquery became a computed column over a left join, which was not taken for a guard.
- **Fix and cost:** the fence of [error_shows_row_that_join_hides](error_shows_row_that_join_hides.md).
- **Test:** `tests/faults/fixed/correlated_guard_shows_hidden_value.py`.
