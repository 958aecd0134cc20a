# A cursor hid a write from a lease's holder

- **Found by** a model that tested clients and drivers.
- **Showed:** a row that was fetched after its lease was granted lacked a write from before the grant. The holder's update then undid that write.
- **Cause:** leases were compared with a snapshot only when a statement began to read. A portal's later rows passed unchecked.
- **Fix:** a grant or takeover asks when its keys were last written, if an open portal reads their table. If that was after the portal
  opened, the portal fails with `40001` for as long as the lease is attached. Asking at the grant keeps the holder's own writes out of it.
- **Cost:** one read of the leased keys for such a grant. The `40001` also comes if the cursor has passed those keys, or would never give them, since
  its rows no longer say which keys they came from.
- **Test:** `tests/faults/fixed/cursor_hides_write_from_holder.py`, and `cursors_and_leases.story`.
