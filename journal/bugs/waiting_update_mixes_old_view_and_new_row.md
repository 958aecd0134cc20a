# A waiting `UPDATE` mixed an old view with a new row

- **Found by** a model that tested the fix in [old_view_reads_new_rows](old_view_reads_new_rows.md).
- **Showed:** it waited for a row that a migration had converted, and computed from that and the replaced view.
- **Cause:** views were checked only at the snapshot, and a lease can bring a later row.
- **Fix:** a statement that writes or locks checks its views again at its end, and a locking cursor after each batch.
- **Cost:** a write that reads a view takes its leases before its commit, which is one more round trip. If the view is replaced while it runs in a block, it can fail with `40001`.
- **Test:** `tests/faults/fixed/waiting_update_mixes_old_view_and_new_row.py`.
