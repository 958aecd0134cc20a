# An index on enum_last missed rows

- **Found by** a model that tested indexes.
- **Showed:** after `ADD VALUE`, `SELECT` and `UPDATE` through the index missed rows.
- **Cause:** the functions that list an enum's labels counted as immutable.
- **Fix:** they do not, nor does `pg_typeof`. The other built-in functions were read for the same mistake. A backup with such an index still restores, but no query reads
  an index that is not immutable.
- **Cost:** queries that used such an index now scan.
- **Test:** `tests/faults/fixed/index_on_enum_last_misses_rows.py` and `stored_expression_depends_on_session.py`.
