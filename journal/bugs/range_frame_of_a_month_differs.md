# A RANGE frame of a month differed from PostgreSQL's

- **Found by** a model that tested clients and catalogs.
- **Showed:** at a month's end, a frame had rows that PostgreSQL's lacks.
- **Cause:** a month before noon on 30 March is later than a month before the next morning, and the edge followed its target back.
- **Fix:** the edge only moves on, as PostgreSQL's does.
- **Cost:** such a frame is no longer exactly the rows within its offset.
- **Test:** `tests/faults/fixed/range_frame_of_a_month_differs.py`, and `tests/clients/test_differential_types.py`.
