# `json_to_record` kept JSON's null in an array

- **Found by** a model that tested queries.
- **Showed:** `IS NULL` missed the item, and a string that spells an array was refused.
- **Cause:** it took items as `json_array_elements` does.
- **Fix:** both are read as in PostgreSQL.
- **Cost:** none.
- **Test:** `tests/faults/fixed/json_record_keeps_null_item.py`.
