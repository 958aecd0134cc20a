# One unreadable note strips all rights (open)

- **Found by** a model that tested the latest fixes to backups.
- **Shows:** `accept-loss` takes all owners, grants and passwords, though other nodes' notes show that the spare catalog is current.
- **Cause:** `Intents::since` believes any one node's gap.
- **No fix was tried.**
- **Test:** `tests/faults/open/one_damaged_note_strips_all_rights.py`.
