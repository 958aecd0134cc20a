# A Bind outlasted the role's time limit

- **Found by** a model that tested rights.
- **Showed:** planning a prepared statement again took minutes, past `leasegrid.max_statement_time`.
- **Cause:** a Bind or a Describe had no deadline.
- **Fix:** both have the statement's, and can be cancelled.
- **Cost:** None.
- **Test:** `tests/faults/fixed/bind_outlasts_time_limit.py`.
