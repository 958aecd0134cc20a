# json_agg_distinct

**Found by** a model that tested queries.

**How it showed.** `json_agg(DISTINCT x)` kept both 1.5 and 1.50, and merged NULL with a JSON null.

**Cause.** The call became a concatenation of each value's JSON text, and DISTINCT compared that text.

**Fix.** The value travels beside its text, and DISTINCT compares the value.

**Test.** `tests/sql/literals.slt`.
