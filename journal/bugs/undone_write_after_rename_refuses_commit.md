# An undone write after a rename refused the commit

- **Found by** a model that tested the fixes to slots. No release had it.
- **Showed:** one write, a rename, and a write that `ROLLBACK TO` undid gave `55006`.
- **Cause:** a transaction's writes were compared by how they are stored, which the undone one had changed.
- **Fix:** they are compared by their contents.
- **Cost:** none.
- **Test:** `test_migrations` in `tests/clients/test_slots_and_migrations.py`.
