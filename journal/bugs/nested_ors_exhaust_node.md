# A short condition took all memory while it was planned

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** 900 bytes of nested `AND` and `OR` took a node past 1,500 MiB.
- **Cause:** each level of nesting could grow its factors eightfold, and those were already products.
- **Fix:** the bound counts each written test once, so it no longer compounds.
- **Cost:** a deeply nested condition may read a wider stretch of its key.
- **Test:** `tests/faults/fixed/nested_ors_exhaust_node.py`.
