# `SKIP LOCKED` took a part of a large reinsert

- **Found by** a model that tested the first fix in [skip_locked_takes_reinserted_row](skip_locked_takes_reinserted_row.md), which brought it in.
- **Showed:** 76 of 1,100 new rows.
- **Cause:** a commit names only 1,024 refills, and just those were dropped.
- **Fix:** no row is dropped any more.
- **Cost:** see there.
- **Test:** `tests/faults/fixed/skip_locked_takes_part_of_large_reinsert.py`.
