# An error showed a row that a view hides by a join

- **Found by** a model that read the fix in [tenant_view_shows_hidden_row_in_error](tenant_view_shows_hidden_row_in_error.md).
- **Showed:** a reader's cast printed a value that the view hid by a join, `HAVING`, `EXCEPT`, a window or a computed column.
- **Cause:** the reader's conditions moved to the scans, and its joins were reordered with the view's.
- **Fix:** such a view has a fence on top (`query/src/optimize/fence.rs`). A condition that may fail stays above it, and sends down a copy that cannot. The fence
  goes before joins are ordered, unless one above it may fail. Lookups ignore it, since any error about a value leaves their query to the engine.
- **Cost:** rows that pass are tested twice. Under a join on a computed value, the engine makes the view's own joins first.
- **Test:** `tests/faults/fixed/error_shows_row_that_join_hides.py`, and `correlated_guard_shows_hidden_value.py`, which a model that tested views wrote for a scalar subquery.
