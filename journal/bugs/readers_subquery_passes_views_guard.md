# A reader's subquery passed a view's test

- **Found by** a model that tested the fix which brought it in.
- **Showed:** an error printed a hidden value.
- **Cause:** subqueries' values were joined in the order of `FROM`.
- **Fix:** the innermost test goes first.
- **Cost:** None.
- **Test:** `tests/faults/fixed/readers_subquery_passes_views_guard.py`.
