# NULL passed a domain that rejects it

- **Found by** a model that compared answers with PostgreSQL 18.
- **Showed:** `SET n = NULL` passed where an outer join had left a NULL. `pg_dump`'s rows of such a table did not load. Some of those NULLs were accepted and others rejected, by where they came from.
- **Cause:** `CREATE TABLE AS` kept domains, so their columns could hold NULLs that no rule had seen. Sparing just the values that PostgreSQL spares had been [tried several times](create_table_as_drops_domain_that_rejects_null.md), and each try missed some.
- **Fix:** a table that is made from a query or a view gets base types, and every write is tested. Writes are bound once again, not up to three times.
- **Cost:** a copy lacks its source's domain rules, unlike PostgreSQL's. Copies that 0.5.0 made keep their NULLs, also through backups and `ALTER`, but a write that tests one fails.
- **Test:** `tests/faults/fixed/null_passes_domain_over_null.py`, `dump_of_outer_join_copy_does_not_restore.py`, and `cluster/formats.rs` for such a copy.
