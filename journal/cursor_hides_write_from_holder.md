# A cursor hid a write from a lease's holder

- **Found by** a model that tested clients and drivers.
- **Showed:** a row that was fetched after its lease was granted lacked a write from before the grant. The holder's update then undid that write.
- **Cause:** leases were compared with a snapshot only when a statement began to read. A portal's later rows passed unchecked.
- **Fix:** a portal that may be left open keeps its snapshot's time and the keys that it may read. Each lease that is granted later is compared with those at the next `FETCH`,
  or before a write that a held cursor would outlive. If its keys were written since, the portal fails with `40001` for as long as the lease is kept.
  A first design compared at the grant, by the node's clock. It had four holes and three regressions, each with its own file.
- **Cost:** a round trip for the snapshot of a cursor or paged query in a block, and a read for each lease. The `40001` also comes if the cursor has passed those keys, since
  its rows no longer say which keys they came from.
- **Left:** locking and SERIALIZABLE cursors are not checked. Their own leases cover what they lock or read, but not a joined table or the time after `WITH HOLD`'s commit.
- **Test:** `tests/faults/fixed/cursor_hides_write_from_holder.py`, and `cursors_and_leases.story`.
