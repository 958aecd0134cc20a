# A copy of an outer join could not be filled again

- **Found by** a model that tested the fix in `create_table_as_drops_domain_and_precision.md`, which brought it in.
- **Showed:** inserting its own query failed with `23502`.
- **Cause:** every insert tests its column's domain, and PostgreSQL does not test a value that has it already.
- **Fix:** a column that an outer join may pad gets no domain that forbids NULL.
- **Cost:** PostgreSQL keeps that domain.
- **Test:** `tests/faults/fixed/outer_join_copy_cannot_be_refilled.py`.
