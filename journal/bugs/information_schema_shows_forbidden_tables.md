# `information_schema` listed what a role may not use

- **Found by** a model that tested privileges.
- **Showed:** a role with one table found all others there.
- **Cause:** its rows were made without the role.
- **Fix:** each view applies PostgreSQL's rule: ownership, or certain privileges. Only an owner sees a view's query.
- **Cost:** none.
- **Test:** `tests/faults/fixed/information_schema_shows_forbidden_tables.py`.
