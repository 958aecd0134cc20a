# A unique index failed for a row that was being deleted

- **Found by** a model that tested indexes.
- **Showed:** on 50,000 rows the build gave `23505` at once, and on ten it waited and succeeded.
- **Cause:** only a small table was read again under its lease.
- **Fix:** after a clash, a large table's build waits for the table's open writers, and then starts once more.
- **Cost:** a build that fails reads its table twice.
- **Test:** `tests/faults/fixed/unique_build_fails_for_row_being_deleted.py`.
