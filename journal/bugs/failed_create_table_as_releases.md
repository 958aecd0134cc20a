# A statement that failed had lifted its fence

- **Found by** a model that tested the fix for writes that release.
- **Showed:** a `CREATE TABLE AS` that called `lease_release()` and then failed had released the lease. After that, or after a query that
  did the same, the client's next write was an ordinary one, and could overwrite its successor's.
- **Cause:** only planned writes put off their releases. Any other release made the connection forget the lease at once.
- **Fix:** changes of definition and `COPY` count as writes. A query still releases where it says so, since it may acquire the key again. If it
  then fails, its leases are attached again, so that their owners refuse them, and the releases that it had put off are dropped.
- **Cost:** a copy of each released lease, until the statement ends.
- **Test:** the last three parts of `releases_in_writes.story`, and `failed_create_table_as_releases.py`.
