# A read beside an acquire missed a table's new storage

- **Found by** a model that tested explicit leases. 0.2.0 has it too.
- **Showed:** a statement read a row, waited, and then leased it. Meanwhile the table was truncated and filled. The holder got the old value, and its next write undid an acknowledged one.
- **Cause:** a lease call finds its table in the present catalog. The check for changed rows compared storage ids, and found no read of the new one.
- **Fix:** after a grant, each table whose rows the statement shows must still be the one that it planned for, or it fails with `40001`.
- **Test:** `tests/faults/fixed/read_beside_acquire_misses_table_copy.py`.
