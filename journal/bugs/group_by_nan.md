# group_by_nan

**Found by** a model that tested queries.

**How it showed.** A grouping key with the constant 'NaN' gave a false 42803, or wrong rows with grouping sets.

**Cause.** `Value` derived `==`, under which NaN differs from itself, and so did every expression that held it.

**Fix.** `==` now means that two values can stand for each other: floats compare by their bits, and NaN equals NaN.

**Test.** `tests/sql/literals.slt`.
