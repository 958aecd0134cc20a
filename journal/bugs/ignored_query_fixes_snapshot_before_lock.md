# A query that was ignored fixed the snapshot

- **Found by** a model that tested [the fix for failed first statements](failed_first_statement_takes_no_snapshot.md).
- **Showed:** after `25P02` and `ROLLBACK TO`, a block that got its `LOCK TABLE` missed what the last holder had saved.
- **Cause:** a cached query counted as failed, though its block had ignored it.
- **Fix:** a block that has failed already takes no snapshot.
- **Cost:** none.
- **Test:** `tests/faults/fixed/ignored_query_fixes_snapshot_before_lock.py`.
