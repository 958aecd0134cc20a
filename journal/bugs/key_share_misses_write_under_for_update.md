# `FOR KEY SHARE` misses a write under a `FOR UPDATE` that it did not wait for (open)

- **Found by** a model that read the fix in [key_share_scan_never_ends_beside_writers](key_share_scan_never_ends_beside_writers.md), which brought it in.
- **Shows:** the snapshot's row, though its writer had it `FOR UPDATE` and committed before the key share.
- **A fix** needs grants that tell whether a row's writer had shut out key shares.
- **Test:** `tests/faults/open/key_share_misses_write_under_for_update.py`.
