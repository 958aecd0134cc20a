# small_value_differences

**Found by** a model that tested clients and connectors.

**How it showed.** Twelve calls gave other answers than PostgreSQL 18.

**Cause.** Each had its own.

**Fix.** Eight are fixed: `to_timestamp`'s last digit, the overflow of `degrees`, the underflow of `avg`, `ORDER BY - -1`, the first value of a numeric series, nested rows, spaces before a JSON index, and an escaped space in an array. Four are open: the last digit of `cbrt`, the scale of a tiny inexact power, `\u0000` in `json`, and trailing spaces in a `bpchar` of no length.

**Test.** The last part of `tests/sql/arithmetic.slt`, and `tests/faults/open/small_value_differences.py` for the rest.
