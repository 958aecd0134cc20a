# An insert skipped sequence values when its table's tablet moved

- **Found by** the test of SQLAlchemy, once it was [strict again](moved_counter_skips_values.md).
- **Showed:** a new identity began at 12 and not at 10. The logs showed that a new tablet had moved, and not the catalog's.
- **Cause:** a new owner assumed that a table lock had just ended. So a write that had begun earlier started again, and drew new values in
  case that lock had covered a `setval`.
- **Fix:** a handover or split passes on when the last table lock ended. After a failure or a merge, which end transactions' leases, the
  new owner still assumes the worst.
- **Cost:** one more entry in version 5 of a tablet's log.
- **Test:** `tests/faults/fixed/moved_table_skips_sequence_values.py`.
