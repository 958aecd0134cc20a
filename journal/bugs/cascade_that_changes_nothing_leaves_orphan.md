# A cascade that left its child as it was made an orphan

- **Found by** a model that compared foreign keys with PostgreSQL.
- **Showed:** an orphan, where a key names one column twice, or the child rounds the new key to the old.
- **Cause:** only children whose values had changed were checked.
- **Fix:** any action fails with `23503` if it leaves its child with a key that has gone.
- **Cost:** none.
- **Test:** `tests/faults/fixed/cascade_that_changes_nothing_leaves_orphan.py`.
