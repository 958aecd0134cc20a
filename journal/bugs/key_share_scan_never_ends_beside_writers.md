# A `FOR KEY SHARE` scan never ends beside a writer of new rows

- **Found by** a model that tested the fix in [key_share_sees_half_a_transaction](key_share_sees_half_a_transaction.md), which brought it in.
- **Showed:** no answer in 20 s over 30,000 referenced rows, while a client inserts rows and soon updates them.
- **Cause:** a changed row starts the statement again, and each new snapshot has new rows that change before their leases.
- **Tried, and undone** (3be5a997): showing the snapshot's row, unless it waited for that key or a column that is referred to had changed. That [lost an update](update_from_key_share_loses_update.md).
- **Fix:** owners [say which kind of writer changed a row](../key-shares.md), so it neither starts again nor leases ahead.
- **Cost:** see there.
- **Test:** `tests/faults/fixed/key_share_scan_never_ends_beside_writers.py`.
