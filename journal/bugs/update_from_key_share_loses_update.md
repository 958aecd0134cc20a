# An update from a key share lost an update

- **Found by** a model that tested 3be5a997, which brought it in.
- **Showed:** behind a transfer that held two rows, it saved 71 and 101 for 71 and 131.
- **Cause:** a key share rechecked only the rows that it had waited for, and after the first wait the others were free.
- **Fix:** that commit is undone.
- **Cost:** `key_share_scan_never_ends_beside_writers` and two faults of cursors are open again.
- **Test:** `tests/faults/fixed/update_from_key_share_loses_update.py`.
- **Later** this fix gave way to [another design](../key-shares.md).
