# A restored commit was called aborted

- **Found by** a model that tested the operator's tools.
- **How it showed.** In a restored cluster, `pg_xact_status` said `aborted` of a transaction whose rows were there.
- **Cause.** A backup has no records of commits, and a missing record of a recent id read as an abort.
- **Fix.** A restore of another cluster's backup saves its time in the catalog. An earlier id without a record gives
  NULL.
- **Cost.** One more read for each `pg_xact_status`. The cluster's own aborts from before such a restore give NULL too.
- **Test.** `tests/faults/fixed/restored_commit_is_aborted.py`.
