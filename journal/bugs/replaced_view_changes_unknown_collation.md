# A replaced view changed a collation that was not known

- **Found by** a model that tested the limits of [accepts_what_postgresql_rejects](accepts_what_postgresql_rejects.md).
- **Showed:** `CREATE OR REPLACE VIEW` added `COLLATE "POSIX"` to a column of `CREATE TABLE AS`, an aggregate or a constant. PostgreSQL 18 gives `42P16` for each.
- **Cause:** a replacement is refused only if both collations are known, and none was derived for these.
- **Fix:** they are derived through aggregates, windows, grouping sets, `unnest` and recursions, and `CREATE TABLE AS` stores them. A constant has the default.
- **Cost:** views of 0.1.0 have lost their `COLLATE`. To put it back on a constant, drop the view and create it again. A stored mark on new views would have
  spared that, but is code for old programs alone.
- **Still accepted,** since no collation is known: a change to a column that an earlier release stored without one, or to a value of type `name`, a
  system table or a session's function. All collations sort alike here, so no row differs.
- **Test:** `tests/faults/fixed/replaced_view_changes_unknown_collation.py` and `tests/clients/test_differential_subqueries.py`.
