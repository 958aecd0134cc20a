# Several lists were charged more than before

- **Found by** a model that tested the fix for [distinct_beside_list_does_not_spill](distinct_beside_list_does_not_spill.md).
- **Showed:** `53200` for three percentiles over 600,000 rows, which had fitted.
- **Cause:** that fix charged each call for what they had shared.
- **Fix:** the charge is the lower of the two estimates.
- **Test:** `tests/faults/fixed/several_lists_overcharged.py`.
