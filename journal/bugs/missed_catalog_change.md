# missed_catalog_change

**Found by** a model that tested leases and transactions.

**How it showed.** After a pause, `nextval` used an old increment, and `lease_revoke` acted on the table that used to have the name.

**Cause.** These calls meet no tablet that checks a version.

**Fix.** They confirm the catalog first, as in [stale_catalog_after_pause](stale_catalog_after_pause.md).

**Test.** `tests/faults/fixed/missed_catalog_change.py`.
