# `FETCH` did not take a lease over

- **Found by** a model that tested the fix in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md).
- **Showed:** after an acquire by name, the earlier user wrote, and the new one fetched the old row and undid that write.
- **Cause:** the comparison was made at the acquire, before the takeover.
- **Fix:** it is made at the next `FETCH`, which takes the lease over like any read.
- **Test:** `tests/faults/fixed/fetch_does_not_take_over_lease.py`.
