# A `regclass` column came back as `text`

- **Found by** a model that tested the fixes to backups.
- **Showed:** after a restore the column had another type, so queries that compared it with a relation failed.
- **Cause:** its values hold objects' numbers, which a restore changes, so only the names were kept.
- **Fix:** files hold the number and the name, and the manifest says which relation or role had each number. `restore` makes the column
  with its type, and gives each value the new number. A name alone would not do: a table, a role and a type can share one.
- **Cost:** other readers of the files see the number before the name. A reference to a dropped object gets the number 0 if its own is taken.
- **Test:** `tests/faults/fixed/regclass_restored_as_text.py`, and `test_references_come_back_to_the_same_objects` in
  `tests/clients/test_restore.py`.
