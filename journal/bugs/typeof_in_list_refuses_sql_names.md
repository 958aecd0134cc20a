# `pg_typeof(x) IN ('int', 'bigint')` failed

- **Found by** a model that tested upgrades and backups.
- **Showed:** `42704`.
- **Cause:** a quoted `regtype` knew only each type's two main names.
- **Fix:** it is read in the other spellings too, in any case and with a length.
- **Cost:** none.
- **Test:** `tests/faults/fixed/typeof_in_list_refuses_sql_names.py` and `type_names.slt`.
