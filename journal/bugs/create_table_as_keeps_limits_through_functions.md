# CREATE TABLE AS kept limits through functions

- **Found by** a model that tested the fix in `create_table_as_drops_domain_and_precision.md`, which brought it in.
- **Showed:** `any_value(at)` kept a `timestamp(0)`, and `date(d)` a domain.
- **Cause:** both are bound as their argument.
- **Fix:** a query with such a call gives plain columns, as in 0.4.0. That release's `any_value` of a `numeric` still keeps its scale.
- **Cost:** its other columns lose their domains too.
- **Test:** `tests/faults/fixed/create_table_as_keeps_limits_through_functions.py`.
