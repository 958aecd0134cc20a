# A union of many sides ran out of memory

- **Found by** a model that tested the day's changes against an earlier build.
- **Showed:** `UNION ALL` of 60 scans under a `LIMIT`, or of 12 totals over large groupings, failed with `53200`. A side that the limit never reached could fail the statement.
- **Cause:** each side of a union at the gateway has fragments of its own. All started at once, so all their buffers and hash tables were held together.
- **Fix:** the fragments of a later side wait until the union comes to it, which the gateway tells every site with `Order::Reach`. A failure after the last row is ignored.
- **Cost:** such sides no longer overlap, and each adds a round trip. On a loaded machine 300 scans took 2.6 s, against 1.2 s when they were mixed, and the 12 totals 2.9 s against 0.7 s.
- **Test:** `test_a_side_of_a_union_that_is_not_reached_does_not_run` in `tests/clients/test_differential_orders.py`; `union_in_turn_exhausts_memory.py` and `unread_side_of_union_fails.py` in `tests/faults/long`.
