# A replaced view changes a collation that is not known (open)

- **Found by** a model that tested the limits of [accepts_what_postgresql_rejects](accepts_what_postgresql_rejects.md).
- **Shows:** `CREATE OR REPLACE VIEW` adds `COLLATE "POSIX"` to a column of `CREATE TABLE AS`, an aggregate or a constant. PostgreSQL 18 gives `42P16` for each.
- **Cause:** a replacement is refused only if both collations are known, and none is derived for these. All collations sort alike here, so no row differs.
- **No fix was tried.** A constant's needs a mark on the view, since those of 0.1.0 have lost their clauses.
- **Test:** `tests/faults/open/replaced_view_changes_unknown_collation.py`.
