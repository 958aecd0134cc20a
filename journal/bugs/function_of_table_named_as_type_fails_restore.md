# A function of a table named like a built-in type failed the restore

- **Found by** a model that tested backups.
- **Showed:** `RETURNS SETOF line` failed with `0A000`.
- **Cause:** the name was spelt as a relation's, which no type can hide.
- **Fix:** it gets its schema wherever a type would be found first. For backups of 0.6.0, a restore takes the relation where the built-in type cannot be meant. For a name such as `date` it can, and those backups do not say which was.
- **Cost:** none.
- **Test:** `tests/faults/fixed/function_of_table_named_as_type_fails_restore.py`.
