# A waiter missed a delete whose memtable was dropped for lack of memory

- **Found by** a model that tested waits against PostgreSQL.
- **How it showed.** As [long_waiter_deletes_reinserted_row](long_waiter_deletes_reinserted_row.md), though the waiter had pinned its snapshot.
- **Cause.** The same: a node that is short of memory drops memtables whatever is pinned.
- **Fix.** The same rule.
- **Cost.** None besides.
- **Test.** `tests/faults/fixed/waiter_forgets_deletion_when_memory_is_short.py`.
