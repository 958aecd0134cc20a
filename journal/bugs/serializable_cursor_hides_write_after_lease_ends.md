# A SERIALIZABLE cursor hid a write after its lease ended

- **Found by** a model that tested the fix that was tried for [serializable_fetch_fails_for_key_it_never_reads](serializable_fetch_fails_for_key_it_never_reads.md).
- **Showed:** an old row under a new lease, if the cursor had read under an explicit one that then ended.
- **Cause:** such a read takes no lease of its own, and the cursor was not checked.
- **Fix:** that change was undone.
- **Test:** `tests/faults/fixed/serializable_cursor_hides_write_after_lease_ends.py`.
