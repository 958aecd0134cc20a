# The lost lease of a fetched row ended its cursor

- **Found by** a model that tested the fix in [fetch_reads_row_of_lost_lease](fetch_reads_row_of_lost_lease.md), which brought it in.
- **Showed:** `55L01` from a `FETCH` of another row. And a walk that kept its leases took quadratic time.
- **Cause:** each `FETCH` checked every lease that the cursor might read under.
- **Fix:** if the results have a table's primary key, the lease of a key is checked only as its row is given.
- **What is left:** each `FETCH` still checks the leases of ranges. So it does all leases if the query lacks the key, reads the table twice, or has an aggregate or window.
- **Cost:** none known.
- **Test:** `cursors_and_leases.story`.
