# Nested JSON of 5 MB was refused

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** `53200` for `to_json` of three levels of arrays of rows, since nested arrays counted towards the estimate.
- **Cause:** the estimate doubled every byte at each row and array, though only quotes and backslashes double.
- **Fix:** those are counted apart.
- **Cost:** the texts in a row or array are scanned once more.
- **Test:** `tests/faults/fixed/nested_json_of_5_mb_is_refused.py`.
