# A `FOR KEY SHARE` scan never ends beside a writer of new rows

- **Found by** a model that tested the fix in [key_share_sees_half_a_transaction](key_share_sees_half_a_transaction.md), which brought it in.
- **Shows:** no answer in 20 s over 30,000 referenced rows, while a client inserts rows and soon updates them.
- **Cause:** a changed row starts the statement again, and each new snapshot has new rows that change before their leases.
- **Fix:** it shows the snapshot's row. If it waited for that key, or a column that is referred to has changed, it rechecks the latest row instead.
  Three answers in `key_shares.story` changed, to those that PostgreSQL 18 gave.
- **Cost:** it halves a refused request to learn which key it must wait for.
- **What is left:** [key_share_misses_write_under_for_update](key_share_misses_write_under_for_update.md).
- **Test:** `tests/faults/fixed/key_share_scan_never_ends_beside_writers.py`.
