# REFRESH and LIKE needed USAGE on a type's schema

- **Found by** a model that tested the fix in `type_needs_no_usage_on_its_schema.md`, which brought it in.
- **Showed:** both failed with `42501`, though neither names the type.
- **Cause:** their stored names were taken for written ones.
- **Fix:** both are exempt.
- **Cost:** none.
- **Test:** `tests/faults/fixed/refresh_needs_usage_on_schema_of_its_type.py`.
