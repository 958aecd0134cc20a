# A column's new type moved its index to another overload

- **Found by** a model that tested backups and archives.
- **Showed:** that overload could then be replaced or dropped beneath the index.
- **Cause:** the call was bound by name, while the dependency kept the first function.
- **Fix:** an edit that would lead a stored call to another overload fails: see [stored calls](../stored-calls.md).
- **Cost:** the index or check must be dropped first, and made again.
- **Test:** `new_column_type_unties_indexed_function.py`.
