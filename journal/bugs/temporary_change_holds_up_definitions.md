# A change to a temporary object held up all definitions

- **Found by** a model that tested roles and privileges.
- **Showed:** another role's `CREATE TABLE` waited for an open transaction that had commented on a temporary table.
- **Cause:** as in `temporary_changes_confirmed_but_not_saved.md`.
- **Fix:** the same, also for `GRANT` and for types.
- **Cost:** none.
- **Test:** `tests/faults/fixed/temporary_change_holds_up_definitions.py`.
