# A table made of a locking read shows half of a transaction (open)

- **Found by** a model that tested the latest fixes to table locks and locking reads.
- **Shows:** after an owner's death, a block's `CREATE TABLE AS .. FOR SHARE` copies rows that disagree with its earlier ones.
- **Cause,** by reading: it does not confirm earlier leases, as `may_show_later_rows` has other statements do.
- **No fix was tried.**
- **Test:** `tests/faults/open/table_made_of_locking_read_shows_half_after_takeover.py`.
