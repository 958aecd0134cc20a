# execute_of_prepared_copy

**Found by** a model that tested clients and connectors.

**How it showed.** SQL's EXECUTE of a COPY or DECLARE that a driver had prepared did nothing, and of a FETCH gave XX000.

**Cause.** It skipped the parts of the connection that run those.

**Fix.** This form, which never worked, is refused with 0A000.

**Test.** `tests/faults/fixed/execute_of_prepared_copy.py`, which expects the refusal in place of PostgreSQL's answer.
