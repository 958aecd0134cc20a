# write_behind_lock_table

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** A write that waited behind `LOCK TABLE` inserted a duplicate despite `WHERE NOT EXISTS`, missed a row, or repeated a serial value after `RESTART`.

**Cause.** It took its snapshot and drew its sequence values before it met the lock, and kept both.

**Fix.** The commit of a `LOCK TABLE` tells each tablet, which notes when it frees those leases. A statement whose first lease in the table comes after that, but which began before, starts again with a new snapshot and new sequence values. Owners make the same check for a one-row insert, and for a commit that takes its own leases.

**Cost.** Such a statement runs twice, and skips the sequence values of its first try. One that has made a call that cannot be undone fails with `40001`.

That time is not logged, so a new owner takes its own start for it, and a statement that began earlier starts again. A second try after a lost lease still keeps its sequence values, unless an owner has seen a lock.

**Test.** `table_locks.story`, and `a_write_behind_lock_table_starts_again_at_a_new_owner` in `cluster/retries.rs`.
