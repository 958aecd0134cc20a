# portal_over_execute_panics

**Found by** a model that tested clients and connectors.

**How it showed.** A portal over `EXECUTE p` panicked the connection if p was prepared again with more columns.

**Cause.** It kept p's columns from its Bind.

**Fix.** They are compared when it runs, and a difference is an error.

**Test.** `tests/faults/fixed/portal_over_execute_panics.py`.
