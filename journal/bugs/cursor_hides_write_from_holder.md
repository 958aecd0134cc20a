# A cursor hid a write from a lease's holder

- **Found by** a model that tested clients and drivers.
- **Showed:** a row that was fetched after its lease was granted lacked a write from before the grant. The holder's update then undid that write.
- **Cause:** leases were compared with a snapshot only when a statement began to read. A portal's later rows passed unchecked.
- **Fix:** a portal that has rows left notes which keys it may have read, and up to when it shows their writes. Each lease that is granted later is compared with those at the next `FETCH`,
  or before a write that a held cursor would outlive. If its keys have a later write, the portal fails with `40001` for as long as the lease is kept.
- **Tried first:** comparing at the grant, by the node's clock, which missed writes that were being saved. Then a snapshot for every cursor, which checked leases that
  the query never touched. Each of their holes and regressions has its own file.
- **Cost:** such a query is planned twice, and each lease costs a read. The `40001` also comes if the cursor has passed those keys, since
  its rows no longer say which keys they came from.
- **Test:** `tests/faults/fixed/cursor_hides_write_from_holder.py`, and `cursors_and_leases.story`.
