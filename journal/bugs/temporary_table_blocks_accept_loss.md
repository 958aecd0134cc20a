# A temporary table blocked accept-loss

- **Found by** a model that tested the operator's tools.
- **Showed:** every run listed the table again for as long as its session lasted.
- **Cause:** it was neither swept up nor reindexed.
- **Fix:** the list names the session, and confirming ends it, and so its tables.
- **Cost:** that session.
- **Test:** `tests/faults/fixed/temporary_table_blocks_accept_loss.py`.
