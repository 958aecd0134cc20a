# A commit was cancelled in place of an earlier wait

- **Found by** a model that tested the core.
- **Showed:** `COMMIT` failed with `57014` after a `NOWAIT` behind a savepoint had failed.
- **Cause:** the notice that ends a transaction's waits queued behind a large write, and failed the commit that had overtaken it.
- **Fix:** that notice spares commits. Other requests that it fails by mistake were already sent again.
- **Cost:** none.
- **Test:** `a_late_end_of_waits_spares_the_commit`, and `tests/faults/long/commit_cancelled_by_earlier_wait.py`.
