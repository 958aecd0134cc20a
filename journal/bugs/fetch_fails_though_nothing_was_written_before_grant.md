# A `FETCH` failed though nothing was written before the grant

- **Found by** a model that tested the second design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md), which brought it in.
- **Showed:** `40001` for a table of which the cursor read no key, and after the holder's own `COPY` or a write in the acquiring statement.
- **Cause:** a table without reads was taken for a copied one, and those two writes came before the comparison.
- **Fix:** the cursor notes each table's storage, and both writes compare first. The finder's fourth case, a write by another user of the lease, still gives `40001`: the cursor would hide that write, and the manual says so.
- **Test:** `tests/faults/fixed/fetch_fails_though_nothing_was_written_before_grant.py`.
