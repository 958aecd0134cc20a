# `CREATE TABLE AS` dropped a domain that rejects NULL

- **Found by** a model that compared answers with PostgreSQL 18.
- **Showed:** after an outer join, the new column had the base type.
- **Cause:** the domain was dropped on purpose, since every write of a whole row tested it. PostgreSQL tests only conversions.
- **Tried and undone:** keeping it, and sparing only plain copies. That [broke statements that had worked](copied_domain_rejects_its_own_rows.md).
- **Fix:** a write learns which of its values have the domain already, as `CREATE TABLE AS` does, and lets their NULLs pass.
  A NULL that stays NULL passes too. `ALTER DOMAIN` tests only its new rule.
- **Cost:** a write that fills such a column from rows is bound two or three times. `SET n = NULL` passes where `n` is NULL already. A padded NULL is still rejected
  if it comes from a materialized view, or the statement also gives its column a volatile value. Older copies keep their base type.
- **Undone:** that fix let [NULLs pass](null_passes_domain_over_null.md), and its tables' dumps did not load. Copies get base types again.
