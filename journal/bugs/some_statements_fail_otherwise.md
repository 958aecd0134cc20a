# Two statements failed otherwise than they should

- **Found by** a model that [sorted PostgreSQL's regression suite](../regression-suite-sorted.md).
- **Showed:** `json_to_record` gave `22P02` for a nested array, or took the inner ones for a `text[]`'s items. A new column's `NOT NULL` could take another's default name.
- **Cause:** items were read as text whatever they were. Default names are not stored.
- **Fix:** an array whose first item is one fails with `0A000`. `ADD COLUMN` works the default names out.
- **Cost:** none.
- **Test:** `tests/faults/fixed/some_statements_fail_otherwise.py`.
