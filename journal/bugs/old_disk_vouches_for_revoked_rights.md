# An old disk vouched for revoked rights

- **Found by** a model that tested the fixes to `accept-loss`.
- **Showed:** three nodes had lost notes, two were empty and one was on an old disk. A revoked right came back, with no warning.
- **Cause:** 6eea30f0 counted a node with lost notes as only one of six unknowing, and took the old disk for a witness.
- **Fix:** that is undone.
- **Cost:** one damaged note stripped all rights, as [any lost catalog now does](../rights.md#after-a-lost-catalog).
- **Test:** `tests/faults/fixed/old_disk_vouches_for_revoked_rights.py`.
