# accept_loss_leaves_valid_key_over_orphans

**Found by** a model that listed the promises of the manual.

**Showed.** After `accept-loss` gave up parents, their foreign keys stayed valid, and nothing named the children.

**Cause.** The command only rebuilt indexes.

**Fix.** It then counts the orphans of each key from or to those tables. A key that has any is named, and added again as `NOT VALID`. Still open: if the command is interrupted after a `REINDEX`, a second run no longer knows that table, and does not check its keys.

**Cost.** One join for each such key. A key that is added again has a new oid.

**Test.** `tests/faults/fixed/accept_loss_leaves_valid_key_over_orphans.py`.
