# A parameter that was declared as a domain ignored its rules

- **Found by** a model that compared types and schemas with PostgreSQL.
- **Showed:** a negative price was accepted, and an unrounded one found no row.
- **Cause:** a statement kept only the base type.
- **Fix:** the session keeps the declared domains of each statement, from `PREPARE` or a Parse. Each value is cast to its domain as it is
  bound, by that day's rules.
- **Cost:** such a statement binds that cast at each run.
- **Test:** `tests/faults/fixed/domain_parameter_ignores_its_rules.py`, and `tests/clients/test_differential_state.py`.
