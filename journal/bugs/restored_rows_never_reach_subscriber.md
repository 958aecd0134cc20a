# An archive's rows did not reach a slot

- **Found by** a model that tested slots and clients.
- **Showed:** the restored tables joined a publication of all tables, and only their later rows were sent.
- **Cause:** a restore fills storage by many commits of its own, before the table joins.
- **Fix:** its commit is refused with `55006` while a slot may read those tables.
- **Cost:** the slot must be dropped first.
- **Test:** `tests/faults/fixed/restored_rows_never_reach_subscriber.py`.
