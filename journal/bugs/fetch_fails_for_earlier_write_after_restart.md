# A `FETCH` fails for an earlier write after a restart (open)

- **Found by** a model that tested the third design in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md), which brought it in.
- **Shows:** a needless `40001` under a lease, in the first seconds after a node starts.
- **Cause:** a cursor counts as showing the writes up to its node's clock before it ran, and a restarted node's clock is 3 s ahead of that.
- **Not fixed.** It would need the time of each snapshot that the query really took.
- **Test:** `tests/faults/open/fetch_fails_for_earlier_write_after_restart.py`.
