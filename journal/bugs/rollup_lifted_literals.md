# rollup_lifted_literals

**Found by** a model that tested queries.

**How it showed.** `GROUP BY ROLLUP (to_char(day, 'YYYY-MM'), day)` under an indexed condition gave subtotals no label, and HAVING dropped rows.

**Cause.** Each lifted literal became its own parameter, so the expression in the select list was not recognised as the key.

**Fix.** Lifting is deleted; see [lifted_literal_two_types](lifted_literal_two_types.md) for the cost.

**Test.** `tests/sql/literals.slt`.
