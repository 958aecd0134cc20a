# A released lease still failed a `FETCH`

- **Found by** a model that tested the fix in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md), which brought it in.
- **Showed:** a loop that fetched, acquired, read and released in one transaction got `40001`.
- **Cause:** such a release waits for the transaction's end, so the lease was still attached.
- **Fix:** a lease whose release is waiting does not count. Nor do the tables that a cursor locks, since it reads their rows again.
- **Test:** `tests/faults/fixed/released_lease_still_fails_fetch.py`.
