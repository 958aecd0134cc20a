# A type needed no `USAGE` on its schema

- **Found by** a model that tested privileges.
- **Showed:** a cast named a type in a forbidden schema.
- **Cause:** only relations were checked.
- **Fix:** casts in statements and columns' types are checked. Casts inside a new default or check, and `PREPARE`'s list of types, still are not.
- **Cost:** none.
- **Test:** `tests/faults/fixed/type_needs_no_usage_on_its_schema.py`.
