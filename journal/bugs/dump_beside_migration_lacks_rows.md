# A dump beside a migration lacked rows

- **Found by** a model that tested the operator's tools.
- **Showed:** one transaction made a table and moved rows into it. `pg_dump` had their deletion, but not the table.
- **Cause:** a snapshot took its node's trusted catalog for the latest, but a commit that only added names ended no trust.
- **Fix:** every lasting change ends it.
- **Cost:** a `CREATE` takes a round to all nodes before its commit, and waits up to 3.4 s for one that has just died. Reading the catalog's version at each snapshot would have put one tablet on the path of every REPEATABLE READ transaction.
- **Test:** `tests/faults/fixed/dump_beside_migration_lacks_rows.py`.
