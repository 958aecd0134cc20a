# lock_table_not_retried

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** `LOCK TABLE` and a lone `CREATE TABLE AS` failed with `40001` after waiting for a change of the table.

**Cause.** Only planned statements were tried again.

**Fix.** `LOCK TABLE` and changes to the catalog go through the same loop. A change is tried again only as its transaction's first statement.

**Cost.** None.

**Test.** `last_checks.story`.
