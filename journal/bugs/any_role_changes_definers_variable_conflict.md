# Any role could change what names mean in a definer's function

- **Found by** a model that tested the fixes to functions and types.
- **Showed:** under `SET plpgsql.variable_conflict = use_column`, a `SECURITY DEFINER` function gave a role others' rows. No release had this.
- **Cause:** the setting had begun to take effect, and anyone could set it.
- **Fix:** only a superuser may: by `SET`, `set_config`, at login, or for a database or a function.
- **Cost:** a function's `SET` clause for it works only under a superuser's rights, as in PostgreSQL.
- **Test:** `any_role_changes_definers_variable_conflict.py`, `rights_to_variable_conflict` in `tests/clients/test_stored_calls.py`.
