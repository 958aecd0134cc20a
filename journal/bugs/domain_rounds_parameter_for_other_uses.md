# A domain rounded a parameter for its other uses

- **Found by** a model that tested the fix of [inferred_domain_parameter_is_not_rounded](inferred_domain_parameter_is_not_rounded.md), which brought it in.
- **Showed:** `VALUES ($1, $1)` stored 1.24 for 1.236 in a plain `numeric` column.
- **Cause:** the first column's domain was inferred though the second had as good a claim. And PostgreSQL binds `RETURNING` before `SET`.
- **Fix:** no domain is inferred in either case.
- **Cost:** None.
- **Test:** `tests/faults/fixed/domain_rounds_parameter_for_other_uses.py`.
