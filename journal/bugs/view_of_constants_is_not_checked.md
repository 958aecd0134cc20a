# A view of constants was not checked

- **Found by** a model that tested the fix in [old_view_reads_new_rows](old_view_reads_new_rows.md).
- **Showed:** REPEATABLE READ read such a view, and then rows of a later moment. An insert from it kept the old value behind a migration's lock.
- **Cause:** views were checked at the snapshot, and these statements take none.
- **Fix:** a block's first statement is checked against the catalog of its snapshot. A write checks its views once it has its leases.
- **Test:** `tests/faults/fixed/view_of_constants_is_not_checked.py`.
