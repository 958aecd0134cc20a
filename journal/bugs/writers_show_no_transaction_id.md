# backend_xid was always NULL

- **Found by** a model that tested clients and catalogs.
- **Showed:** a search for open writers found none, so a reader of an outbox skipped an event.
- **Cause:** the column was a constant.
- **Fix:** it has a number once the transaction has written, defined something or asked for its id. A running write that its row's owner computes is known by its text, so that such an update does no more work.
- **Cost:** the number is the time at which the transaction began, unless it has asked for an id. One that only locks rows has none. `backend_xmin` is still NULL.
- **Test:** `tests/faults/fixed/writers_show_no_transaction_id.py`, and `tests/clients/test_differential_types.py`.
