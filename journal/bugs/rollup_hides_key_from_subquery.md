# A subquery that repeats a grouping key can be NULL (open)

This is what the fix in [rollup_hides_key_from_fraction_and_subquery](rollup_hides_key_from_fraction_and_subquery.md) left. That file says who found it, what causes it and why it stays.

- **Test:** `tests/faults/open/rollup_hides_key_from_subquery.py`.
