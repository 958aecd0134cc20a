# A cascade deleted the child of a parent that lived

- **Found by** a model that compared foreign keys with PostgreSQL.
- **Showed:** one statement deleted a parent and gave its key to another, whose children were then deleted too. With `CASCADE` and
  `RESTRICT` on one child, the older key won, and not the earlier row.
- **Cause:** duties were done by kind, so updates could run ahead of an earlier delete, whose search then found the children that had just
  moved.
- **Fix:** each key has its turn. All children in a table are found before any is written, and each then meets its actions and checks in
  turn. Doing one row at a time would be exact too, but takes a query for each. Deletes first would widen [another
  bug](merge_cascades_defaulted_child.md).
- **Cost:** a sort of the keys of each level, and a copy of each row that an action updates. No further round.
- **Test:** `tests/faults/fixed/cascade_deletes_child_of_living_parent.py`, and `test_actions_keep_their_order` in
  `tests/clients/test_cascades.py`.
