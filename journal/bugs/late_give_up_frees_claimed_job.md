# A slow `ROLLBACK TO` freed a job that was claimed after it

- **Found by** a model that tested the core.
- **Showed:** another client deleted a row that a worker had `FOR UPDATE`, and both committed.
- **Cause:** `LockFirst` answered from a claim that was still being given up, without telling the lock table that it counted on that.
- **Fix:** it asks for its own claims as every other request does, which stops a late `GiveUp`.
- **Cost:** none.
- **Test:** `a_late_give_up_leaves_a_row_that_was_claimed_again` in `crates/tablet/tests/owner`, and `tests/faults/long/late_give_up_frees_claimed_job.py`.
