# A new type computed a generated column again

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** widening the column changed a stored 2.5 to 2.468.
- **Cause:** a table's copy generated every such column.
- **Fix:** it generates only those that are new.
- **Cost:** none.
- **Test:** `tests/faults/fixed/new_type_recomputes_generated_column.py`.
