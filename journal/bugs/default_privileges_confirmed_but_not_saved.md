# Default privileges were confirmed and not saved

- **Found by** a model that tested roles and privileges.
- **Showed:** `ALTER DEFAULT PRIVILEGES` by a role that could create nothing had no effect, nor had `GRANT` on its temporary table.
- **Cause:** such a role was assumed able to change only its password, so its copy of the catalog was thrown away.
- **Fix:** it gets a draft without a lease. The commit leases the definitions if that draft has any lasting change. A draft no longer overwrites another transaction's
  change of the same entry, unless that was only of its rights.
- **Cost:** the commit fails with `40001` if the same schema or database was changed meanwhile.
- **Test:** `tests/faults/fixed/default_privileges_confirmed_but_not_saved.py` and `tests/clients/test_differential_owners.py`.
