# An old `bpchar` column still dropped spaces

- **Found by** a model that tested upgrades.
- **Showed:** after an upgrade from 0.2.0, `'ab  '` was saved as `'ab'`, with no error.
- **Cause:** such a column has an older type, whose segments hold text without its padding. Only a copy of the table can change that.
- **Fix:** `INSERT`, `UPDATE`, `MERGE` and `COPY` refuse the value, and name the `ALTER` that makes the copy. Spaces are still dropped where a check reads the column,
  since `older_rules_in_every_place` shows one that counts on it, and from a volatile value, which cannot be computed twice.
- **Cost:** A program that wrote such values needs that `ALTER`.
- **Test:** `tests/faults/long/old_bpchar_column_still_drops_spaces.py`, which needs 0.2.0, and `tests/faults/fixed/old_bpchar_column_refuses_spaces.py`.
