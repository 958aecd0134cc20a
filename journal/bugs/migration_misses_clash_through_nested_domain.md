# A migration missed a clash through a nested domain

- **Found by** a model that tested the fix in [view_change_waits_with_catalog_in_hand](view_change_waits_with_catalog_in_hand.md), which brought it in.
- **Showed:** a table kept a value that its domain's base domain forbids.
- **Cause:** only the direct dependents of a changed entry counted as clashes.
- **Fix:** two lasting changes clash if any chain of dependencies leads from one to the other, before or after. For a temporary object, chains through domains count.
- **Cost:** `40001` for some related changes that could both have stood.
- **Test:** `tests/faults/fixed/migration_misses_clash_through_nested_domain.py`, and `migrations.story`.
