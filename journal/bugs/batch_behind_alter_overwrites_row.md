# A batch that waited behind `CREATE INDEX` overwrote a row

- **Found by** a model that tested foreign keys.
- **Showed:** a batch of inserts succeeded under its old plan, with no leases and no check for duplicates. It passed a new unique index and
  a new `NOT NULL` in the same way.
- **Cause:** `take_owed` forgot what was owed before it failed, and the check for parents swallowed that failure as a change of the parent
  table.
- **Fix:** leases stay owed until they are granted. The checks repeat only their reads, so a change of the written table reaches the driver.
- **Cost:** a write that fails with `23503` may look for its parent twice.
- **Test:** `tests/faults/fixed/batch_behind_alter_overwrites_row.py`.
