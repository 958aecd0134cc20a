# in_list_with_column_other_types

**Found by** a model that tested clients and connectors.

**How it showed.** `r IN (0.1, i)` and `(r, i) IS DISTINCT FROM (0.1, 10)` matched other rows than in PostgreSQL.

**Cause.** All values got one common type.

**Fix.** An item that reads a column of another type is compared by itself, and rows field by field. A nested row is compared as a value.

**Test.** `tests/sql/parameters.slt`.
