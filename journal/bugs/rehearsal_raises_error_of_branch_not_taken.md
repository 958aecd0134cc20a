# A rehearsal raised the error of a branch that was not taken

- **Found by** a model that tested the fix for [list_behind_or_exhausts_gateway](list_behind_or_exhausts_gateway.md).
- **Showed:** 0A000 from a pattern with a back-reference, in a subquery that no row reached.
- **Cause:** a rehearsal passed on every error but those of a few classes.
- **Fix** (`query/src/statement/rehearse.rs`): it passes on only cancellations and faults of the cluster. After any other error the subquery stays guarded.
- **Test:** `tests/faults/fixed/rehearsal_raises_error_of_branch_not_taken.py`.
