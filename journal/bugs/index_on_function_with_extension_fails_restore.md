# An indexed function needed its extension on the writer's path

- **Found by** a model that tested backups and archives.
- **Showed:** a restore, or an insert under another search path, failed with `XX000`.
- **Cause:** the body was bound by the writing session's path and database, did not resolve there, and so was not inlined.
- **Fix:** a stored call's body is bound without a path. Extensions are built in, so it has them all: see [inlining](../inlining.md).
- **Cost:** an index can be made on a function whose extension is missing.
- **Test:** `index_on_function_with_extension_fails_restore.py`.
