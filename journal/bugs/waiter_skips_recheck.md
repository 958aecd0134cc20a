# waiter_skips_recheck

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** A waiter did not test `clock_timestamp() < closes` again, nor a column that went from 30 days to 1 month.

**Cause.** A row counted as changed only if a watched column compared as different.

**Fix.** Columns are compared by identity, also by SKIP LOCKED. If the recheck is volatile and any leased row is newer, each row's version is read, so that only rewritten rows draw again.

**Test.** `tests/stories/changed_under_waiters.story`.
