# `SKIP LOCKED` missed a row whose reinsert was undone

- **Found by** a model that tested the first fix in [skip_locked_takes_reinserted_row](skip_locked_takes_reinserted_row.md), which brought it in.
- **Showed:** three of four free jobs.
- **Cause:** a commit also names the refills that `ROLLBACK TO` has undone, and that hint was taken for a fact.
- **Fix:** no row is dropped any more. A cursor that also reads other rows can get a needless `40001` here, like one that does not skip.
- **Cost:** see there.
- **Test:** `tests/faults/fixed/skip_locked_misses_row_after_undone_reinsert.py`.
