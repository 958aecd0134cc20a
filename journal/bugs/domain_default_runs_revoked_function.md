# A domain computed a revoked function

- **Found by** a model that tested the fixes to functions and types.
- **Showed:** a role without `EXECUTE` had an inlined function computed by a domain's default under `ON DELETE SET DEFAULT`, by a domain's new check, by a column that took such a domain, and by a check under a cascade.
- **Cause:** these bind without a session, and only the table's own defaults and valid checks were asked about.
- **Fix:** each asks for the right. A foreign key's action asks for that of the table's owner.
- **Cost:** as in PostgreSQL, an action that updates rows fails if the owner may not call a check's function.
- **Test:** `domain_default_runs_revoked_function.py`, `rights_of_domains` in `tests/clients/test_stored_calls.py`.
