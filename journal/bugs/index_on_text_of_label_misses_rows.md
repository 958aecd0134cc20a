# An index on the text of a label gave wrong rows

- **Found by** the generated test of definitions.
- **Showed:** PostgreSQL refused `length('low'::mood::text)` in a stored expression. After `RENAME VALUE`, a query through such an index gave another row.
- **Cause:** the cast became a constant before the expression was checked, but the definition follows the label.
- **Fix:** a cast between an enum and text is not worked out while planning, so it counts as mutable. No query reads such an index that exists already.
- **Cost:** that cast is made when the statement runs.
- **Test:** `tests/faults/fixed/index_on_text_of_label_misses_rows.py`.
