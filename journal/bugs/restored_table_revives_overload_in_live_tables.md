# A restored overload took the calls of live tables

- **Found by** a model that tested backups and archives.
- **Showed:** restoring one table brought `tax(int)` back, and live views, indexes and generated columns called it in place of `tax(numeric)`.
- **Cause:** stored calls are bound by name, and only `CREATE FUNCTION` guarded that.
- **Fix:** restores and all other edits bind the calls that they touch again, and fail if one would change: see [stored calls](../stored-calls.md).
- **Cost:** such a restore is refused until one overload is renamed.
- **Test:** `restored_table_revives_overload_in_live_tables.py`.
