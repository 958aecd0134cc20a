# `accept-loss` lost tables that it did not name

- **Found by** a model that tested the known bugs.
- **Showed.** After it went on from two old copies of the map, it said "Nothing is lost", and `status` was healthy. Tables that were made or
  truncated since, or had got an index, failed every statement with `40001` for good, even `DROP TABLE`.
- **Cause.** Only tablets report losses, and the old map had no tablet for that storage.
- **Fix.** The assessment also compares the catalog with the map, and names what is missing. Once that is confirmed, the storage is made again
  without a layout, so that nothing reads it before `REINDEX TABLE` has run. The first question says which kind of table is at stake.
- **Cost.** A read of the catalog for each assessment.
- **Test.** `tests/faults/long/accept_loss_drops_unnamed_table.py`, since it takes 16 nodes.
- **What remains.** The rows are lost, and the names come only once control has gone on, since the catalog cannot be read before. Saving
  them would take a copy of the map on every node. A command that is interrupted just before `REINDEX TABLE` does not find that work again.
