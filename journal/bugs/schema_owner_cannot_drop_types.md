# A schema's owner could not drop its types and indexes

- **Found by** the generated test of definitions.
- **Showed:** `DROP DOMAIN` failed with `42501`. It could drop a table there even without `USAGE`.
- **Cause:** only tables, views and sequences had the rule, and in place of both checks.
- **Fix:** all have it, and it replaces only the check of ownership.
- **Cost:** none.
- **Test:** `tests/clients/test_differential_owners.py`.
