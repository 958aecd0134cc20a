# A passed test showed later rows to a block that had lost a lease

- **Found by** a model that tried 88 further kinds of statement after a takeover or a revocation. The others held.
- **Showed:** `SET CONSTRAINTS`, `ALTER TABLE .. ADD CHECK`, `ALTER DOMAIN`, `CREATE UNIQUE INDEX` and `REFRESH` succeeded, thanks to the writes of one who had passed the block's lease. The commit did fail.
- **Cause:** a tag without a count was taken to show nothing.
- **First fix:** a list of those five tags, since each definition brings a new catalog and so costs its block a round.
  But 12 of 13 further statements, such as `DROP TABLE`, `LOCK TABLE` and `PREPARE`, still found a table or type that the same writer had made.
- **Fix:** every tag is [checked](../answers-under-leases.md) as errors are, except those that mark, undo or end a transaction. `ROLLBACK TO` must work after a loss.
  A Parse, Bind or Describe found such a table too, so each is checked if the catalog has changed.
- **Cost:** a round for each definition or table lock in a block. A `SET` costs none unless the catalog has changed.
- **Tests:** `passed_test_shows_rows_after_lost_lease.py`, `tag_shows_definition_after_lost_lease.py` and `parse_shows_definition_after_lost_lease.py`, in `tests/faults/fixed`.
