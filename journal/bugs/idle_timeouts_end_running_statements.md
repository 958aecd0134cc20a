# idle_timeouts_end_running_statements

**Found by** a model that tested clients and connectors.

**How it showed.** The idle timeouts ended a COPY whose producer paused, and a client that was steadily reading.

**Cause.** The timer ran in every wait for the client, and moving bytes did not restart it.

**Fix.** It does not run during COPY FROM, nor for replies outside a transaction, and any progress restarts it. A client that stops reading inside a transaction is still ended.

**Test.** `tests/faults/fixed/idle_timeouts_end_running_statements.py`.
