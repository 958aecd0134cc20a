# A role without rights renewed its lease for ever

- **Found by** a model that tested roles and privileges.
- **Showed:** after `REVOKE ALL`, a worker kept a table's writers out.
- **Cause:** only acquiring asked for a privilege.
- **Fix:** renewing needs `UPDATE` too, by the rights that the node knows, so that no renewal waits for the catalog. Releasing needs none, and what is done under
  `lease_use` needs its own.
- **Cost:** a lookup for each table that a renewal covers.
- **Test:** `tests/faults/fixed/revoked_role_renews_lease_for_ever.py` and `revoked_role_renews_attached_lease.py`.
