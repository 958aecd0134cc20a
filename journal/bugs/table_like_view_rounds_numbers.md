# A table LIKE a view rounded its numbers

- **Found by** a model that tested clients and ordinary SQL.
- **Showed:** under a view's `0.0 AS discount`, 0.25 was saved as 0.3.
- **Cause:** `LIKE` copied precisions that had only been inferred.
- **Fix:** it gets a view's columns as `CREATE TABLE AS` does.
- **Cost:** none.
- **Test:** `tests/faults/fixed/table_like_view_rounds_numbers.py` and `tests/clients/test_differential_copies.py`.
