# big_returning_saved

**Found by** a model that tested limits and rights.

**How it showed.** A one-row `UPDATE` whose `RETURNING` came to over 256 MiB failed with 54000, and yet was saved.

**Cause.** The transport had one error for a request and a reply that were too large, and the gateway took it for the first.

**Fix.** An owner declines a statement with a large answer before it writes, and the session runs it. The session refuses a row of over 256 MiB before it commits, so 54000 now means that nothing was saved. A reply that is too large has an error of its own, which for a write means 40003.

**Test.** `a_write_that_its_owner_declines_happens_once` and `an_owner_declines_long_work_and_large_answers`.
