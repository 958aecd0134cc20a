# A block that has lost a lease sees half of a transaction

- **Found by** models that tested the fixes to locking reads, and the promises.
- **Shows:** after an owner's death, a block is shown rows or counts that disagree with the rows that it has locked: in `CREATE TABLE AS .. FOR SHARE`, in a plain `SELECT` of the locked row, and in 44 other forms.
- **Cause:** leases were confirmed only for a list of statement shapes.
- **Fix:** [one check before every answer](../answers-under-leases.md). It also ends `index_read_checks_all_leases_of_its_transaction`, where each read of an index asked every leased tablet.
- **Tests,** in `tests/faults/fixed`: this name and that one, `lost_lease_forms`, `leased_rows_show_half_after_takeover`, `locking_read_by_key_shows_half_after_takeover` and `locked_row_changes_in_plain_read_after_takeover`. The generated stories demand the error.
