# A write takes the leases of a subquery that no row reaches (open)

This is what the fix in [subquery_locks_before_its_branch](subquery_locks_before_its_branch.md) left. That file says who found it, what causes it and why it stays.

- **Test:** `tests/faults/open/write_locks_before_its_branch.py`.
