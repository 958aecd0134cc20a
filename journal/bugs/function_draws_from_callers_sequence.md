# A function drew from its caller's sequence

- **Found by** a model that tested 0.6.0.
- **Showed:** with its own `search_path`, `nextval('ids')` gave 2 for 1000.
- **Cause:** values that were taken ahead went by the name's text.
- **Fix:** those values, and that name, belong to a frame. See [the rule](../statement-scope.md).
- **Cost:** None.
- **Test:** `tests/faults/fixed/function_draws_from_callers_sequence.py`.
