# guest_blocks_revoke

**Found by** a model that tested limits and rights.

**How it showed.** A role with no privileges kept the catalog's lease, so every REVOKE waited.

**Cause.** DDL took the lease before any privilege was checked.

**Fix.** A role that can define nothing never takes it, and its own new password is saved at the commit. For other roles see [owner_role_blocks_revoke.md](owner_role_blocks_revoke.md).

**Test.** `tests/faults/fixed/guest_blocks_revoke.py`.
