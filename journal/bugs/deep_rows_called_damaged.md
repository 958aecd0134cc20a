# Deeply nested rows were called damaged

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** grouping by a row that `WITH` queries had nested over 200 deep failed with `XX001`.
- **Cause:** the decoder took the depth of expressions to bound that of values.
- **Fix:** an expression whose type nests deeper is refused with `54001`.
- **Cost:** that also refuses the few such queries that never decoded the value.
- **Test:** `tests/faults/fixed/deep_rows_called_damaged.py`.
