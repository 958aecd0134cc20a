# A restored copy had two indexes of one name

- **Found by** a model that tested the operator's tools.
- **Showed:** later portable backups could not be restored.
- **Cause:** `orders_by_day` and `by_day` both became `copy_by_day`.
- **Fix:** the second gets its number as a suffix.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restored_copy_has_two_indexes_of_one_name.py`.
