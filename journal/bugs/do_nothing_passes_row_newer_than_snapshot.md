# `DO NOTHING` passed a row that was newer than its snapshot

- **Found by** a model that tested locks against PostgreSQL 18.
- **Showed:** at REPEATABLE READ, a clash on a unique column with a changed row gave no `40001`.
- **Cause:** only the age of the index's entry was tested.
- **Fix:** the row's is too.
- **Cost:** a read for each such clash, at that level.
- **Test:** `tests/faults/fixed/do_nothing_passes_row_newer_than_snapshot.py`.
