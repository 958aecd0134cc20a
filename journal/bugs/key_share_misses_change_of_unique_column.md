# `FOR KEY SHARE` misses a change of a unique column (open)

- **Found by** a model that tested key shares against PostgreSQL 18.
- **Shows:** a cursor gives the snapshot's value of a unique column that nothing refers to.
- **Cause:** only keys that are referred to keep key shares out.
- **Tried, and undone:** having every unique key do so [deadlocked](change_of_unique_column_deadlocks_with_child.md). Following the change without that [showed half a transaction](key_share_sees_half_a_change_of_unique_column.md).
- **A fix** needs a writer that gives its row back while it waits for the sharers.
- **Test:** `tests/faults/open/key_share_misses_change_of_unique_column.py`.
