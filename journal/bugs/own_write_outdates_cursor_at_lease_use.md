# A holder's own write failed its cursor

- **Found by** a model that tested the fix in [cursor_hides_write_from_holder](cursor_hides_write_from_holder.md), which brought it in.
- **Showed:** a lone client got `40001` at its second `lease_use`.
- **Cause:** each `lease_use` compared anew, and counted writes under that very lease.
- **Fix:** each lease is compared once, and not at all if it was attached when the cursor opened.
- **Test:** `tests/faults/fixed/own_write_outdates_cursor_at_lease_use.py`.
