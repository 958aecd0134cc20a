# `FOR KEY SHARE` missed a change of a unique column

- **Found by** a model that tested key shares against PostgreSQL 18.
- **Showed:** a cursor gave the old value of a unique column that nothing refers to.
- **Cause:** only keys that were referred to counted as keys, and a reader could not tell which kind of writer had changed a row.
- **Fix:** it shows the latest row if a unique key without a predicate or an expression differs. [Owners remember](../key-shares.md) the other kinds of writer.
- **Cost:** a key share also reads those columns.
- **Test:** `tests/faults/fixed/key_share_misses_change_of_unique_column.py`, `key_share_misses_write_under_for_update.py` and `key_shares.story`.
