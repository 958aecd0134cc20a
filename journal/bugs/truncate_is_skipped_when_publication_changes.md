# A table could leave its publication with a truncation unsent

- **Found by** a model that tested slots and clients.
- **Showed:** `TRUNCATE`, `INSERT` and `DROP TABLE` from the publication committed, and nothing was sent.
- **Cause:** the check for the transaction's own writes looked only at the table's first storage.
- **Fix:** it looks at every storage that the table has had, and counts a truncation.
- **Cost:** such a transaction is refused with `55006`.
- **Test:** `tests/faults/fixed/truncate_is_skipped_when_publication_changes.py`, and `tests/clients/test_slots_and_migrations.py`.
