# stale_sample_panic

**Found by** a model that tested queries.

**How it showed.** After an ADD COLUMN was rolled back, joins on the next new column failed with XX000.

**Cause.** Samples were cached by the columns' positions.

**Fix.** The key has their types too.

**Test.** `tests/faults/fixed/stale_sample_panic.py`.
