# A view could not be replaced by one over a name

- **Found by** a model that tested the change that keeps collations and `NOT NULL` names, which brought it in. No release has it.
- **Showed:** `CREATE OR REPLACE VIEW` failed with `42P16` where `current_schema()::text` or `'a'::name::text` replaced a column with `COLLATE "C"`. A `NOT NULL` with a name of over 63 bytes failed with `42622`.
- **Cause:** the cast was folded into a text constant, which has the default collation. The name, once ignored, was checked like any other.
- **Fix:** while collations are compared, such a value stays unfolded and its collation is unknown. The name is cut to 63 bytes, as in PostgreSQL.
- **Test:** `rejected.slt`.
