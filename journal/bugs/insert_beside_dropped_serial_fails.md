# An insert failed beside the drop of a serial column

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** `42P01` for the sequence of a column that the `INSERT` did not name.
- **Cause:** a default is computed before the write that would find the plan stale, and `nextval` looks its name up in the latest catalog.
- **Fix:** a relation that an inserted value misses makes the plan stale, if the catalog has been replaced since. The statement, or the first batch of a `COPY`, is planned again.
- **Test:** `tests/faults/fixed/insert_beside_dropped_serial_fails.py`.
