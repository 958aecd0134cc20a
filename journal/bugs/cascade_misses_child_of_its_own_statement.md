# A cascade missed a child that its own statement inserted

- **Found by** a model that compared foreign keys with PostgreSQL.
- **Showed:** `23503` from a `DELETE` whose `WITH` inserts a child. The other way round, the new child was deleted where PostgreSQL fails.
- **Cause:** foreign keys followed the order in which writes run here. PostgreSQL runs those that nothing reads after the main one, from the
  last to the first.
- **Fix:** the writes keep their order, and their keys get their [turns](cascade_deletes_child_of_living_parent.md) as in PostgreSQL.
- **Cost:** none.
- **Test:** `tests/faults/fixed/cascade_misses_child_of_its_own_statement.py`, and the generated topic `cascades.py`.
