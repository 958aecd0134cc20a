# small_value_differences

**Found by** a model that tested clients and connectors.

**How it showed.** Twelve calls gave other answers than PostgreSQL 18.

**Cause.** Each had its own.

**Fix.** First came `to_timestamp`'s last digit, the overflow of `degrees`, the underflow of `avg`, `ORDER BY - -1`, the first value of a numeric series, nested rows, spaces before a JSON index, and an escaped space in an array. Then `cbrt`, which now is the C library's; the scale of an inexact power, which comes from a logarithm as rough as PostgreSQL's; `json`, whose escapes and numbers are only checked for their spelling; and a cast to `bpchar`, which keeps its spaces. 60,000 random calls on edge values then showed a few more: the scale of zero to a fractional power, the average of `-0`, the type of `min` and `nullif` of a `name`, negative OIDs, and errors in `radians`, `overlay`, `jsonb_set` and `extract`. Calls whose untyped arguments PostgreSQL finds ambiguous still get the preferred type, since stored views may rely on that.

**Test.** The last part of `tests/sql/arithmetic.slt`, and `tests/faults/fixed/small_value_differences.py`.
