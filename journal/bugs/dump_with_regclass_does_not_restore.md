# A dump with a `regclass` column does not restore (open)

- **Found by** a model that tested backups.
- **Shows:** `pg_dump` writes a column that only `CREATE TABLE AS` can make.
- **Tried, in ca13cd3a:** reading its values as names. That [could name another table](dump_points_regclass_at_other_table.md), so it was undone. Values must first print their present names.
- **Test:** `tests/faults/open/dump_with_regclass_does_not_restore.py`.
