# A block drew a stale sequence value

- **Found by** a model that tested 0.6.0.
- **Showed:** a value that was drawn under a lock was lower than the previous holder's.
- **Cause:** what one statement of a body took ahead went to the next.
- **Fix:** such values belong to a frame. See [the rule](../statement-scope.md).
- **Cost:** Beside volatile code, a statement asks the sequence for each row.
- **Test:** `tests/faults/fixed/block_draws_stale_sequence_value.py`.
