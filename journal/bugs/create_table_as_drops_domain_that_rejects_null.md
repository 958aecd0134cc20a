# `CREATE TABLE AS` dropped a domain that rejects NULL (open)

- **Found by** a model that compared answers with PostgreSQL 18.
- **Showed:** after an outer join, the new column had the base type.
- **Cause:** the domain was dropped on purpose, since every write of a whole row tested it, a restore's too.
- **Tried and undone:** keeping it, and sparing restored rows, unchanged NULLs and plain copies. That [broke statements that had worked](copied_domain_rejects_its_own_rows.md).
- **A fix** needs every expression to know its domain, so that only conversions are tested.
- **Test:** `tests/faults/open/create_table_as_drops_domain_that_rejects_null.py`.
