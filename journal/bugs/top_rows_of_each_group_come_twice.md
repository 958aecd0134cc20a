# The first rows of each group came twice

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** a query with `row_number() .. <= 3` and a `LIMIT` repeated rows and left others out.
- **Cause:** a leaping walk under a limit scanned each span by itself, and spans that share a leading value each ran that value's lookup.
- **Fix:** leaps never stop early along spans that are sorted only apart, so one scan finds each value once. Dropping the whole demand instead, which was tried first,
  made the planner panic.
- **Cost:** such a query visits every group.
- **Test:** `tests/faults/fixed/top_rows_of_each_group_come_twice.py`.
