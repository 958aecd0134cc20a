# insert_deadlocks_with_reindex

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** Lone inserts with a serial key failed with 40P01 beside `REINDEX`, `DROP INDEX CONCURRENTLY` and `TRUNCATE`.

**Cause.** A drawn key is taken to have no rivals, so the row and its index entries are asked for at once. A change of definition goes from the table to its indexes.

**Fix.** A lone statement that is a deadlock's victim runs again. The order itself is unchanged, so such an insert inside a block can still be a victim.

**Test.** The last part of `lock_order.story`.
