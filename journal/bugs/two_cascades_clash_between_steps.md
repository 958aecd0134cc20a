# Two cascades into one row could fail with `23505`

- **Found by** the generated topic `cascades.py`, in [the fix that gave keys their turns](cascade_deletes_child_of_living_parent.md).
- **Showed:** a needless `23505` when parents took over freed keys. The topic also found a needless `23503` for a key that was respelled and
  then deleted, and two faults of a new child: it was checked after a later action had taken its parent, or deleted as an orphan before its
  check.
- **Cause:** each wave of actions was written by itself. And a table's actions run together, ahead of the checks whose turns lie between
  them.
- **Fix:** waves are only noted, and the outcome is written once. Checks of new children take their turns among the actions.
- **Cost:** none.
- **Test:** `tests/clients/test_cascades.py`, and `tests/faults/fixed/cascade_by_two_keys_meets_false_duplicate.py`.
