# repeatable_read_late_snapshot

**Found by** a model that tested leases and transactions.

**How it showed.** A REPEATABLE READ transaction that began with `COPY FROM` or `CREATE TABLE` saw later commits.

**Cause.** Only planned statements took the snapshot.

**Fix.** `COPY` takes it as it starts. A change to the catalog takes it as it ends, so that a table's copy has what was saved while it waited.

**Cost.** Those statements now ask every tablet for its clock, as other first statements do.

**Test.** `a_copy_takes_the_snapshot_of_repeatable_read` and `last_checks.story`.
