# `FOR KEY SHARE` missed a change of a unique column

- **Found by** a model that tested key shares against PostgreSQL 18.
- **Showed:** a cursor gave the snapshot's value of a unique column that nothing refers to.
- **Cause:** only keys that were referred to kept key shares out.
- **Tried, and undone:** having every unique key do so [deadlocked](change_of_unique_column_deadlocks_with_child.md). Following the change without that [showed half a transaction](key_share_sees_half_a_change_of_unique_column.md).
- **Fix:** every key that could be referred to keeps them out. A write that sets one first reads its rows without leases, and takes both leases at once for those whose keys would change.
  That also ends the same deadlock for keys that are referred to.
- **Rejected:** giving the row back while it waits. That fails for a range, for a row that the writer shares itself, and for a statement that cannot start again.
- **Cost:** that read, in a table that is referred to. A change of such a key now waits for the writers of children, and holds them up.
- **Test:** `tests/faults/fixed/key_share_misses_change_of_unique_column.py`, `key_changes_and_sharers.story`, and the generated rivals.
