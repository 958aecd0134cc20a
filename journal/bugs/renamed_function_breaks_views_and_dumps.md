# Renaming a function renamed the column that it implied

- **Found by** a model that tested backups and archives.
- **Showed:** views sorted by another column or failed, and a dump renamed a view's column.
- **Cause:** a call without an alias names its column, and the stored query followed the new name.
- **Fix:** a rename first gives those calls their old names as aliases: see [stored calls](../stored-calls.md).
- **Cost:** none.
- **Test:** `renamed_function_breaks_views_and_dumps.py`.
