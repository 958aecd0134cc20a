# The probe for a dead client broke a waiting `COPY`

- **Found by** a model that tested the fix in [dead_client_behind_pipeline_keeps_rows](dead_client_behind_pipeline_keeps_rows.md).
- **Showed.** Go's lib/pq dropped its connection when a `COPY FROM` had waited 2 s for a row.
- **Cause.** The probe is a `ParameterStatus`, which that driver does not take during a copy.
- **Fix.** There the probe is a notice at the level `DEBUG`.
- **Cost.** psql prints it every 2 s while such a `COPY` waits.
- **Test.** `tests/faults/fixed/probe_breaks_waiting_copy.py`.
