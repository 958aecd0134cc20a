# lifted_literal_two_types

**Found by** a model that tested queries.

**How it showed.** In a lookup, `'2027-01-02 12:00' BETWEEN a_date AND a_timestamp` read the literal as a date both times, and a DELETE removed a row that failed its condition.

**Cause.** The simple protocol lifted literals out as parameters before the grammar was known. A parameter has one type, where a literal is read anew at each use.

**Fix.** Lifting is deleted: every statement is bound from its own text. No list of exceptions could be shown complete. A simple statement with new literals is now parsed and planned each time, which [point-statements](../point-statements.md) put at 26 µs. Statements with parameters, as in the main job, are not affected.

**Test.** `tests/sql/literals.slt`.
