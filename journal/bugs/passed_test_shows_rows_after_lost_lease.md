# A passed test showed later rows to a block that had lost a lease

- **Found by** a model that tried 88 further kinds of statement after a takeover or a revocation. The others held.
- **Showed:** `SET CONSTRAINTS`, `ALTER TABLE .. ADD CHECK`, `ALTER DOMAIN`, `CREATE UNIQUE INDEX` and `REFRESH` succeeded, thanks to the writes of one who had passed the block's lease. The commit did fail.
- **Cause:** a tag without a count was taken to show nothing.
- **Fix:** those five tags are [checked](../answers-under-leases.md) as counts are.
- **Not chosen:** checking every tag. Each definition brings a new catalog, so each would cost its block a round, and `ROLLBACK TO` must work after a loss.
- **Cost:** a round for each such statement in a block.
- **Test:** `tests/faults/fixed/passed_test_shows_rows_after_lost_lease.py`.
