# `SKIP LOCKED` took a row that had come from another key

- **Found by** the tests of [skip_locked_takes_reinserted_row](skip_locked_takes_reinserted_row.md).
- **Showed:** a cursor over orders without lines gave one that had a line.
- **Cause:** owners knew only that some key in the tablet had changed. So it was for a commit's refills past the first 1,024, and a load's.
- **Tried, and undone:** minding any such change [failed cursors needlessly](skip_locked_join_fails_for_other_rows_key.md).
- **Fix:** a commit names each key that it has freed and filled, also by `UPDATE` or `MERGE`. If it cannot, it names the empty key, which stands for any. An owner of 0.4.0 takes that for one more key.
- **Cost:** after a commit of the latter kind, such a cursor gets `40001` for any newer row of that tablet.
- **Test:** `tests/faults/fixed/skip_locked_takes_row_from_other_key.py`, and `changed_under_waiters.story`.
- A model that tested locks found the form with `MERGE`: `tests/faults/fixed/merge_refill_passes_for_old_row.py`.
