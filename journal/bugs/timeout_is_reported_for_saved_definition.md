# A timeout was reported for a saved definition

- **Found by** a model that tested 0.6.0.
- **Showed:** a function's `DROP TABLE` was committed, and its `SELECT` then failed with `57014`.
- **Cause:** only rows and calls that act marked a statement as past its commit.
- **Fix:** so does a change to the catalog by any statement inside it. See [the rule](../statement-scope.md).
- **Cost:** None.
- **Test:** `tests/faults/fixed/timeout_is_reported_for_saved_definition.py`.
