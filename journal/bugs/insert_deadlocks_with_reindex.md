# insert_deadlocks_with_reindex

**Found by** a model that tested writes, indexes and definitions.

**How it showed.** Lone inserts with a serial key failed with 40P01 beside `REINDEX`, `DROP INDEX CONCURRENTLY` and `TRUNCATE`.

**Cause.** A drawn key is taken to have no rivals, so the row and its index entries are asked for at once. A change of definition goes from the table to its indexes.

**Fix.** A lone statement that is a deadlock's victim runs again. Any other insert leases its row first, unless its transaction has a lease in the table already. That costs its first insert a lease round.

**Test.** The parts on a lone statement and on a drawn key in `lock_order.story`.
