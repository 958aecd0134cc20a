# A slot whose creation was cancelled outlived the error

- **Found by** a model that tested the fixes to slots.
- **Showed:** another session saw the slot just after the `57014`.
- **Cause:** the cancel dropped the call, which left the removal to a task that nobody awaited.
- **Fix:** the session keeps the unfinished slot, and awaits its removal before it reports any error.
- **Cost:** that error comes one commit later.
- **Test:** `tests/faults/fixed/cancelled_slot_outlives_its_error.py`.
