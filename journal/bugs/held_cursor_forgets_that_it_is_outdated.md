# A cursor forgot that it was outdated

- **Found by** a model that tested the second design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md).
- **Showed:** after a `FETCH` without the lease, a `FETCH` with it again gave an old row.
- **Cause:** a lease that was not kept just then was dropped from the list, but still counted as compared.
- **Fix:** the list keeps it.
- **Test:** `tests/faults/fixed/held_cursor_forgets_that_it_is_outdated.py`.
