# parameter_narrowed_by_between

**Found by** a model that tested clients and connectors.

**How it showed.** `$1 BETWEEN 0.5 AND 1` was true of 1.3, and a DELETE removed a row that failed its condition.

**Cause.** The second copy of the parameter still looked untyped, so it was cast down to the upper bound's type.

**Fix.** A comparison first looks up whether its parameters have got types since they were bound. That also covers `$1 IN (subquery)`.

**Test.** `tests/sql/parameters.slt`.
