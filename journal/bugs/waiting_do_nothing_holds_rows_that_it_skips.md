# A waiting `DO NOTHING` holds the rows that it skips (open)

- **Found by** a model that tested random interleavings against PostgreSQL 18.
- **Shows:** `40P01`, when the transaction that it waits for writes one of those rows.
- **Cause:** it leases all its keys first, and gives up the skipped ones at its end.
- **Tried, in d998df50:** once it learnt that it would wait, it read its other keys without leases. That [passed written rows](do_nothing_skips_written_row_by_its_unique_value.md) and [reordered others](waiting_do_nothing_inserts_out_of_order.md), so it was undone.
- **Test:** `tests/faults/open/waiting_do_nothing_holds_rows_that_it_skips.py`.
