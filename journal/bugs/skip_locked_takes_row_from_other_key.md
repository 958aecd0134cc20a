# `SKIP LOCKED` takes a row that has come from another key (open)

- **Found by** the tests of [skip_locked_takes_reinserted_row](skip_locked_takes_reinserted_row.md).
- **Shows:** a cursor over orders without lines gives one that has a line.
- **Cause:** owners know only that some key in the tablet has changed. So it is for one commit's refills past the first 1,024.
- **Tried, and undone:** minding any such change [failed cursors needlessly](skip_locked_join_fails_for_other_rows_key.md).
- **A fix** needs commits to name the keys that rows have moved to.
- **Test:** `tests/faults/open/skip_locked_takes_row_from_other_key.py`.
