# A frame's offset from the outer row failed with `XX000`

- **Found by** a model that compared random queries with PostgreSQL 18.
- **Showed:** `ROWS BETWEEN items.days PRECEDING ..` in a subquery failed for 8 or more outer rows.
- **Cause:** the subquery was rewritten to answer for many rows at once, though a frame has one width for all rows.
- **Fix:** such a subquery runs for each row.
- **Test:** `tests/faults/fixed/frame_offset_from_outer_row_fails.py`.
