# A paused `COPY` stopped all definitions

- **Found by** a model that tested transactions.
- **Showed:** `CREATE TABLE` in another database waited for good.
- **Cause:** no idle limit applied during a `COPY`.
- **Fix:** it applies if the transaction had leases before the `COPY`. A lone `COPY` may still pause, and a migration that already has the catalog and then alters its table waits for it.
- **Cost:** such a source may pause for only 60 s by default.
- **Test:** `tests/faults/fixed/paused_copy_stops_all_definitions.py`.
