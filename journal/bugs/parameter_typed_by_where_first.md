# parameter_typed_by_where_first

**Found by** a model that tested clients and connectors.

**How it showed.** `INSERT .. SELECT $1::timestamp WHERE .. day = $1` saved midnight.

**Cause.** WHERE and HAVING were bound before the select list, and the first use fixes a parameter's type.

**Fix.** They are bound after it, as in PostgreSQL. GROUP BY still comes first, since the select list is matched against its keys.

**Test.** `tests/sql/parameters.slt`.
