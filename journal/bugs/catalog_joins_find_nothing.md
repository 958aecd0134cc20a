# Joins with `pg_opclass` and `pg_rewrite` found nothing

- **Showed:** Drizzle found no indexes, and dbt no views on a table, with no error.
- **Cause:** both catalogs were empty, though PostgreSQL has rows there for every index and view.
- **Fix:** they have those rows. Every other catalog was compared with PostgreSQL 18, which found more of the kind: `pg_depend` had only
  owned sequences, `pg_class` lacked the catalogs that `classid` names, `indclass` and `indcollation` were zeros and counted from 1, a
  column's collation was always the default, and `relacl` lacked the owner.
- **Test:** `tests/clients/test_differential_catalogs.py`.
