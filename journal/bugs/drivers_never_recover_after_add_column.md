# drivers_never_recover_after_add_column

**Found by** a model that tested clients and connectors.

**How it showed.** After ADD COLUMN, asyncpg failed a cached `SELECT *` for ever.

**Cause.** Drivers know to prepare again by the routine's name in the error, which was missing.

**Fix.** The error names `RevalidateCachedQuery`.

**Test.** `tests/faults/fixed/drivers_never_recover_after_add_column.py`, with asyncpg.
