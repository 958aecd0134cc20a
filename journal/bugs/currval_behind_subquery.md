# `currval` behind a subquery gave the last row's value

- **Found by** a model that tested the fixes to sessions.
- **Showed:** `RETURNING coalesce((SELECT ..), currval(..))` gave every row the last id.
- **Cause:** such calls run once all rows are written, when later rows have drawn.
- **Fix:** each row carries a note of the draws so far, and those that its write made become current again before its calls.
- **Cost:** such an insert goes row by row. A `nextval` there still draws after all of the write's own draws.
- **Test:** `tests/faults/fixed/currval_behind_subquery.py` and `sequence_steps.story`.
