# A guarded list exhausts the gateway

This is what the fix in [list_behind_or_exhausts_gateway](list_behind_or_exhausts_gateway.md) left.

- **Cause:** outer rows were gathered up to 8 MiB as columns. That is 700,000 integers, and each then took hundreds of bytes as a case.
- **Fix:** a batch of cases takes at most a sixteenth of the memory that is free. The rows still pass through the gateway.
- **Test:** `tests/faults/fixed/guarded_list_fits_small_gateway.py`, and `tests/faults/long/guarded_list_exhausts_gateway.py`.
