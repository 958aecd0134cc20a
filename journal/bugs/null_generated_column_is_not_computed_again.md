# A generated NULL was not computed again

- **Found by** a model that tested the fix in [generated_column_reads_abbreviation_otherwise](generated_column_reads_abbreviation_otherwise.md).
- **Showed:** `SET at = at` from another zone left a NULL that should have become a date.
- **Cause:** a write was told by a change of value.
- **Fix:** it is told by the columns that the statement sets.
- **Cost:** none.
- **Test:** `tests/faults/fixed/null_generated_column_is_not_computed_again.py`.
