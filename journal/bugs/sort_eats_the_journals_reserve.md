# A sort took the journals' reserve

- **Found by** a model that tested the system.
- **How it showed.** One `ORDER BY` took a disk to 0 MiB free.
- **Cause.** Sorts spilled through DataFusion's files, whose only limit is 100 GiB.
- **Fix.** They use the same files as joins and groups, which check the reserve.
- **Test.** `tests/faults/fixed/sort_eats_the_journals_reserve.py`.
