# An interrupted restore left tables that looked whole

- **Found by** a model that tested backups and archives.
- **Showed:** after Ctrl-C, empty tables answered queries and took inserts with the id 1.
- **Cause:** tables were committed first, with no mark, and no signal was handled.
- **Fix:** until the last transaction, tables belong to a role whose name marks them, and using one fails with `55000`. That needs no new format, and
  outlasts a kill or a later backup. Sequences are set in the first transaction. SIGINT and SIGTERM drop the tables. One transaction for all would
  have put every row through one connection.
- **Cost:** one more statement for each table, and a comparison of the owner's name in each check of a privilege.
- **Test:** `tests/faults/fixed/interrupted_restore_leaves_partial_tables.py`, and `test_the_tables_of_a_restore_that_was_killed..` in
  `tests/clients/test_restore.py`.
