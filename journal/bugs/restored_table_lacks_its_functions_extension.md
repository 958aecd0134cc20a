# A restored table took no rows without its function's extension

- **Found by** a model that tested backups and archives.
- **Showed:** after `archive restore --table`, inserts failed with `XX000`.
- **Cause:** nothing tied an indexed function to the extension that its body named.
- **Fix:** a stored call's body needs no extension to be there: see [inlining](../inlining.md).
- **Cost:** a query that calls the function itself still needs `CREATE EXTENSION`, and its error names the missing function.
- **Test:** `restored_table_lacks_its_functions_extension.py`.
