# A waiter missed a delete that was a load

- **Found by** a model that tested waits against PostgreSQL.
- **How it showed.** A large `DELETE` removed a row that a waiting clean-up had found. A new row took its key, and the clean-up deleted that.
- **Cause.** A load passes through no memtable, and was noted nowhere else.
- **Fix.** An owner does not know a load's keys, so one that deletes any counts as having deleted all.
- **Cost.** Whoever waits across such a load, for a row that is then newer than its snapshot, starts again.
- **Test.** `tests/faults/fixed/waiter_takes_row_reinserted_after_large_delete.py`, and other forms in `tests/clients/test_remembered.py`.
