# Dropping a domain lost a deferred check

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `DELETE` of a parent and then `DROP DOMAIN .. CASCADE` committed an orphan.
- **Cause:** only the tables that a statement names were checked for waiting constraints, and the cascade copied another.
- **Fix:** every replacement of a table's storage makes that check, and fails with `55006`.
- **Cost:** none.
- **Test:** `tests/faults/fixed/dropped_domain_commits_orphan.py`.
