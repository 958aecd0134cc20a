# A reader's equality was no key of its view's join

- **Found by** a model that tested the fix in [error_shows_row_that_join_hides](error_shows_row_that_join_hides.md).
- **Showed:** `email = lower(address)` over a view of two tables took quadratic time.
- **Cause:** only a copy that passes failing rows reached the join, and that cannot be hashed.
- **Fix:** the join becomes a union of the pairs that are equal and those with a failing row. Dropping the second kind would be simpler, but would turn an error into missing rows.
- **Likewise** the fence failed `computed_condition_keeps_huge_join.py`, where the reader's join gives a view's tables their only keys. That join now gets such copies too, and is reordered.
- **Cost:** such a join reads its inputs once more for each computed side of a key. One whose inputs could differ between runs still has no such key.
- **Test:** `tests/faults/fixed/fenced_view_loses_its_join_key.py`.
