# A `DO` block in an open snapshot called a revoked function

- **Found by** a model that tested rights.
- **Showed:** at REPEATABLE READ, an inlined function still ran in `DO` after `REVOKE`.
- **Cause:** a block computes plain expressions without the driver, which is what followed the latest rights.
- **Fix:** a block confirms the rights before it starts.
- **Cost:** None.
- **Test:** `tests/faults/fixed/do_block_in_snapshot_calls_revoked_function.py`, `tests/clients/test_generated_rights.py`.
