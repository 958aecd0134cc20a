# A parameter's domain held up other sessions

- **Found by** a model that tested rights.
- **Showed:** a slow check of a parameter's domain delayed renewals by 8 s, and their leases ended.
- **Cause:** the check ran on the serving thread.
- **Fix:** a check that is long or may be slow leaves that thread, under the statement's time limit.
- **Cost:** Statements with such a parameter are not run in batches.
- **Test:** `tests/faults/fixed/domain_parameter_stalls_other_sessions.py`.
