# A cast through the base type skipped its domain

- **Found by** a model that tested the fix which brought it in.
- **Showed:** `n::int::required` gave NULL for a padded row.
- **Cause:** the inner cast leaves no trace, so the outer saw a bare column.
- **Fix:** only a cast that is written on the column itself is spared its test.
- **Cost:** None.
- **Test:** `tests/faults/fixed/cast_through_base_type_skips_domain.py`.
