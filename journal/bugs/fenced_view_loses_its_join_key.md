# A reader's equality was no key of its view's join

- **Found by** a model that tested the fix in [error_shows_row_that_join_hides](error_shows_row_that_join_hides.md).
- **Showed:** `email = lower(address)` over a view of two tables took quadratic time.
- **Cause:** only a copy that passes failing rows reached the join, and that cannot be hashed.
- **Fix:** the join becomes a union of the pairs that are equal and those with a failing row. Dropping the second kind would be simpler, but would turn an error into missing rows.
- **Cost:** such a join reads its inputs three times. One whose inputs could differ between runs still has no such key.
- **Test:** `tests/faults/fixed/fenced_view_loses_its_join_key.py`.
