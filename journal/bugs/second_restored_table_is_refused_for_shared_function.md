# A second restored table was refused for a function that it shared

- **Found by** a model that tested the operator's tools.
- **Showed:** "the cluster already has another function", which was the same.
- **Cause:** the two were compared before the saved one's types had their new numbers.
- **Fix:** types are matched first, and a function is compared under their new numbers.
- **Cost:** none.
- **Test:** `tests/faults/fixed/second_restored_table_is_refused_for_shared_function.py`.
