# A computed name that nothing used needed `USAGE`

- **Found by** a model that tested the fixes to domains and names.
- **Showed:** `42501` for a catalog query whose subquery computed a name that the outer query ignored or guarded.
- **Cause:** a subquery's column was checked whether or not it was used.
- **Fix:** the [fix that brought it in](name_from_a_row_needs_no_usage.md) is undone.
- **Cost:** that bug is open again.
- **Test:** `tests/faults/fixed/unused_computed_name_needs_usage.py`.
