# A first `COPY` behind `LOCK TABLE` left no snapshot

- **Found by** a model that tested the latest fixes to table locks and locking reads.
- **Showed:** a REPEATABLE READ block saw commits from after its `COPY`.
- **Cause:** it forgot its overtaken snapshot, and took no new one.
- **Fix:** that part of bc6d96fa is undone.
- **Cost:** a needless `40001`, until [a narrower fix](first_copy_behind_lock_table_dooms_block.md).
- **Test:** `tests/faults/fixed/first_copy_behind_lock_table_leaves_no_snapshot.py`.
