# A table made of a locking read shows half of a transaction (open)

- **Found by** a model that tested the latest fixes to table locks and locking reads.
- **Shows:** after an owner's death, a block's `CREATE TABLE AS .. FOR SHARE` copies rows that disagree with its earlier ones.
- **Cause,** by reading: it does not confirm earlier leases, as `may_show_later_rows` has other statements do.
- **Drafted, and not merged:** a newer row under an explicit lease, a search, a table lock and a definition all put a block's leases in doubt, and any statement on a table
  then confirms them before it answers. It adds a round to blocks on busy rows, and had not been through the full checks. 47 nearby scripts and the generated stories passed before its last edit.
- **Test:** `tests/faults/open/table_made_of_locking_read_shows_half_after_takeover.py`. Its other forms are `leased_rows_show_half_after_takeover.py`, and `locking_read_by_key_shows_half_after_takeover.py` from a model that tested the core.
