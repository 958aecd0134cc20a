# A restored table repeated values after `setval`

- **Found by** a model that tested the fixes to backups, archives and imports.
- **Showed:** it got id 1 again.
- **Cause:** the same counter was never taken for behind, since its row runs ahead of it.
- **Fix:** it is if its setting differs, or if it is further behind than that lead can explain. One that was set to the same value as before, and has since gone over half the way again, still passes.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restored_table_repeats_values_after_setval.py`.
