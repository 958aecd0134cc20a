# An owner kept revoked rights, and a conflict target needed none

- **Found by** a model that tested clients against PostgreSQL 18.
- **Showed:** `REVOKE .. FROM` a table's owner did nothing. `ON CONFLICT (id) DO NOTHING` ran without `SELECT`.
- **Cause:** owning passed every check, and only `DO UPDATE` asked for `SELECT`.
- **Fix:** what is revoked from the owner is listed among the grants under the empty name, which no role has. So older catalogs read as before, and the list passes to a new owner. A backup has a `REVOKE` for each. Any conflict target needs `SELECT`.
- **Cost:** a role that has only `INSERT` needs a grant, or must leave out the target. What was revoked from an owner in 0.1.0 or 0.2.0 was never recorded, and must be revoked again.
- **Test:** `test_rights_of_an_owner_and_of_a_conflict_target` in `tests/clients/test_differential_sessions.py`, and `test_a_new_cluster_carries_on` in `test_backup.py`.
