# A `SKIP LOCKED` join failed for another row's key

- **Found by** a model that tested the first fix in [skip_locked_takes_reinserted_row](skip_locked_takes_reinserted_row.md), which brought it in.
- **Showed:** a needless `40001` for an updated row.
- **Cause:** any changed key in the tablet made every row suspect.
- **Fix:** only a key's own deletes and refills count, or an owner's having forgotten them.
- **Cost:** see there.
- **Test:** `tests/faults/fixed/skip_locked_join_fails_for_other_rows_key.py`.
