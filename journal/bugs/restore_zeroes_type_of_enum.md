# A stored `pg_typeof` of an enum came back with the number 0

- **Found by** a model that tested users' types.
- **Showed:** after a restore the value printed as before, but no longer equalled its type.
- **Cause:** backups held only the name in a `regtype` column, which was enough while all types were built in.
- **Fix:** `regtype` now goes the way of `regclass`: files hold the number and the name, and a restore gives the new number. So
  arrays, types that were renamed, and enums that are called as built-in types are come back right too.
- **Cost:** other readers of the files see the number before the name. A plain `oid` is only a number, and stays as it is, as in PostgreSQL.
- **Test:** `test_stored_types_of_values_come_back_to_the_same_types` in `tests/clients/test_restore.py`, and `tests/faults/long/restore_zeroes_type_of_enum.py`.
