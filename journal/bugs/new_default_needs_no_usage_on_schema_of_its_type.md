# Names needed no `USAGE` on their schema in several places

- **Found by** a model that fixed casts in queries, and the generated test of definitions.
- **Showed:** a role named a type or relation of a forbidden schema in a new default, check or index, in `PREPARE`, `ALTER TYPE` or `GRANT .. ON ALL TABLES`, or in a literal for `regclass` or `pg_table_size`.
- **Cause:** each place had its own check, or none.
- **Fix:** `resolve/usage.rs` checks what a statement or a new definition has written. A name in a parameter or in computed text is not checked, since stored definitions pass the same code.
  That shows nothing which `pg_class` and a relation's number do not give every role, in PostgreSQL too.
- **Cost:** a walk over the statement when it is planned for a role that is no superuser.
- **Test:** `tests/faults/fixed/new_default_needs_no_usage_on_schema_of_its_type.py`, and `test_generated_definitions.py`.
