# CREATE TABLE AS ignored a widening cast

- **Found by** a model that tested the fix in `create_table_as_drops_domain_and_precision.md`, which brought it in.
- **Showed:** `at::timestamp` kept its source's `timestamp(0)`, so later writes were rounded.
- **Cause:** a cast that changes no value left no mark.
- **Fix:** it does. If the marks keep a query from binding, its columns are plain.
- **Cost:** none.
- **Test:** `tests/faults/fixed/create_table_as_ignores_widening_cast.py`.
