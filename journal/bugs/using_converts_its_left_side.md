# An inner `USING` converted its left side

- **Found by** a model that compared answers with PostgreSQL 18.
- **Showed:** `1` for a join of `1` and `1.0`.
- **Cause:** the merged column was always the left one.
- **Fix:** it is the right one if only that needs no conversion, declared precisions included. A first fix [broke old views](old_view_with_using_breaks.md). So an expression
  that grouping would reject now falls back on the left side.
- **Cost:** a few groupings are accepted that PostgreSQL rejects.
- **Test:** `tests/faults/fixed/using_converts_its_left_side.py` and `tests/clients/test_differential_conversions.py`.
