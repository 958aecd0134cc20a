# One unreadable note stripped all rights

- **Found by** a model that tested the latest fixes to backups.
- **Showed:** `accept-loss` took all owners, grants and passwords, though other nodes' notes showed that the spare catalog was current.
- **Cause:** `Intents::since` believed any one node's gap.
- **Fix:** six nodes note each change. One with a gap now counts like one with a lost disk, and it takes six of either kind to hide a change.
- **Cost:** none.
- **Test:** `tests/faults/fixed/one_damaged_note_strips_all_rights.py`, which also demands that the rights go if no survivor can read its notes.
