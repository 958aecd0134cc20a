# `status --url` timed out while there was no leader

- **Found by** a model that tested the operator's tools.
- **Showed.** With three voters dead, `leasegrid.health` failed after 21 s, and `status --url` said only that its deadline had elapsed.
- **Cause.** The view gave `58000`, which a statement takes for a lost worker and retries.
- **Fix.** The view has one problem row, with the same diagnosis as `status --dir`.
- **Test.** `tests/faults/fixed/health_times_out_without_leader.py`.
