# Some sorts and `DISTINCT` calls failed instead of spilling

- **Found by** a model that tested clients and SQL.
- **Showed** as `53200` on 600,000 rows with a budget of 256 MiB: for `DISTINCT ON`, for two `count(DISTINCT ..)` in one list, and for a large `LIMIT` of wide rows.
- **Causes and fixes.**
  - A sort on several keys spills by merging what it holds, which copies the keys. It was full by then, and the copy was refused. The merge may now take half as much again.
  - Only `DISTINCT` calls with one common argument and no filter became a grouping. The others kept all their input. Now each argument gets its own copy of every row.
  - The heap for a limit's rows cannot spill, and was bounded by their number alone. One that is expected to pass 8 MB is now a full sort.
- **Cost.** A sort can pass its query's share by half while it spills, though not the node's budget. Such limits sort everything.
- **Test.** `tests/faults/fixed/distinct_does_not_spill.py`.
