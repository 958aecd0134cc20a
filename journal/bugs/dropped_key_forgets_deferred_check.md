# A foreign key could be dropped while its parent's check waited

- **Found by** a model that read the code.
- **Showed:** success, where PostgreSQL gives `55006`.
- **Cause:** only the altered table was looked at.
- **Fix:** `DROP CONSTRAINT` looks at the parent too.
- **Cost:** none.
- **Test:** `tests/clients/test_cascades.py`.
