# A collation that changed during an index's build left old entries

- **Found by** a model that tested changes of definitions.
- **Showed:** lookups by `lower(email)` missed rows, and a unique index admitted a duplicate.
- **Cause:** a finished build was accepted if the index's text and its columns' types were the same.
- **Fix:** its bound expressions must be the same too, or the index is built again.
- **Cost:** that second build holds the table's lease.
- **Test:** `new_collation_beside_index_build_corrupts_it.py`.
