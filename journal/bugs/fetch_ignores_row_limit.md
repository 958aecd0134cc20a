# FETCH ignored an Execute's row limit

- **Found by** a model that tested clients and connectors.
- **Showed:** JDBC's `setMaxRows(2)` gave five rows of `FETCH 5`.
- **Cause:** `FETCH` wrote its rows straight to the socket, and had no portal of its own.
- **Fix:** under a limit it keeps its rows in its portal, as PostgreSQL does. They count against the limit on held rows.
- **Test:** `tests/faults/fixed/fetch_ignores_row_limit.py`.
