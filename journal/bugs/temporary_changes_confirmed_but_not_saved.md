# Changes to temporary objects were confirmed and not saved

- **Found by** a model that tested roles and privileges.
- **Showed:** `ALTER SEQUENCE`, `COMMENT`, types, and a `DROP` that also named something missing had no effect, or half of it, for a role without `CREATE`.
- **Cause:** they were not recognised as private, and were then run on a copy that was thrown away.
- **Fix:** they are recognised. The guess is also compared with what the statement really changed: a changed copy is never thrown away, and a private statement that
  touched something lasting fails.
- **Cost:** none.
- **Test:** `tests/faults/fixed/temporary_changes_confirmed_but_not_saved.py` and `tests/clients/test_differential_owners.py`.
