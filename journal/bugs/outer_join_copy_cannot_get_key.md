# A copy of an outer join could not get a key

- **Found by** a model that tested the fix in `create_table_as_drops_domain_and_precision.md`, which brought it in.
- **Showed:** `ADD PRIMARY KEY` failed for another column's padded NULLs.
- **Cause:** a table's copy or validation tested every domain again.
- **Fix:** it tests those whose column or rules the statement has changed.
- **Cost:** none.
- **Test:** `tests/faults/fixed/outer_join_copy_cannot_get_key.py`.
