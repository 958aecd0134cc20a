# A migration failed after it had stepped aside

- **Found by** a model that tested migrations that step aside.
- **Showed:** after a lock timeout and `ROLLBACK TO`, its next definition got `40001`.
- **Cause:** only the statement that had stepped aside could carry the draft over others' changes.
- **Fix:** the draft itself remembers that, until it has the catalog again.
- **Cost:** none.
- **Test:** `tests/faults/fixed/migration_fails_after_stepping_aside.py`.
