# CREATE TABLE AS dropped domains and times' precisions

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** the copy took values that its source's domain forbids, and did not round times.
- **Cause:** an expression's type holds neither.
- **Fix:** `bind/declaration.rs` follows both from tables and casts to a query's outputs, as is done for collations. A materialized view gets only the precision, since
  only `REFRESH` writes it.
- **Cost:** the query is bound once more.
- **Test:** `tests/faults/fixed/create_table_as_drops_domain_and_precision.py` and `tests/clients/test_differential_copies.py`.
