# A damaged last round kept `follow` from starting

- **Found by** a model that tested the operator's tools.
- **Showed:** `follow`, `stop` and a restore of the latest moment failed with `XX001`, even after a new backup.
- **Cause:** each read the last round first.
- **Fix:** `follow` begins a new chain, `stop` goes on, and `list` and the search for a date pass over such a round. A restore takes the newest
  backup, and says so, if no other round follows that.
- **Cost:** none.
- **Test:** `tests/faults/fixed/damaged_round_keeps_follow_from_starting.py`.
