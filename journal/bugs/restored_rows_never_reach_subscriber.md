# An archive's rows did not reach a slot

- **Found by** a model that tested slots and clients.
- **Showed:** the restored tables joined a publication of all tables, and only their later rows were sent.
- **Cause:** a restore fills storage by many commits of its own, before the table joins.
- **Fix:** it copies each table that a slot may read, a single one too, and those rows are sent as any new table's.
- **Cost:** such a table is written twice, while the catalog is leased.
- **Test:** `tests/faults/fixed/restored_rows_never_reach_subscriber.py`.
