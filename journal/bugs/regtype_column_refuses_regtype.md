# A regtype column refused a regtype

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** `42804` for `'int8'::regtype` in a column made from `pg_typeof`.
- **Cause:** that cast gives the type that all references to the catalog share, which had no cast to the column's.
- **Fix:** it has one, which fails unless the OID is a type's.
- **Test:** `loose_chars.slt`.
