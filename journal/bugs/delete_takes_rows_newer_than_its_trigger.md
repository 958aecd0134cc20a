# A delete took rows that were newer than its trigger

- **Found by** a model that tested 0.6.0.
- **Showed:** a row that was committed during a `BEFORE STATEMENT` trigger was deleted, and never archived.
- **Cause:** the snapshot was taken after the trigger.
- **Fix:** if code may run before a body reads, the snapshot comes first. See [the rule](../statement-scope.md).
- **Cost:** A write by key with such a trigger takes a snapshot too.
- **Test:** `tests/faults/fixed/delete_takes_rows_newer_than_its_trigger.py`.
