# `CREATE TABLE AS` dropped the domain of an expression

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** columns from `ROLLUP`, `lag`, `greatest` and `current_timestamp(0)` had their base types.
- **Cause:** declarations were not followed through those, and any outer join dropped all domains.
- **Fix:** they are followed. A query that may make NULLs drops only a domain that rejects NULL, since a backup of such a table could not be restored. That rest is
  `create_table_as_drops_domain_that_rejects_null`.
- **Cost:** None.
- **Test:** `tests/faults/fixed/create_table_as_drops_domain_of_expression.py`. `tests/clients/test_differential_copies.py` has more.
