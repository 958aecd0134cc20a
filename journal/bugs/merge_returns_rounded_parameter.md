# `MERGE` returned a rounded parameter

- **Found by** a model that tested the fix which brought it in.
- **Showed:** `SET billed = $1 RETURNING billed - $1` gave 0.00.
- **Cause:** only `UPDATE` knew that `RETURNING` types a parameter first, and it also forgot a domain from `WHERE`.
- **Fix:** in both, only an assignment yields to `RETURNING`.
- **Cost:** None.
- **Test:** `tests/faults/fixed/merge_returns_rounded_parameter.py`.
