# One unreadable note strips all rights (now the rule)

- **Found by** a model that tested the latest fixes to backups.
- **Shows:** `accept-loss` takes all owners, grants and passwords, though other nodes' notes show that the spare catalog is current.
- **Cause:** `Intents::since` believes any one node's gap.
- **Outcome:** there are no notes any more, and [a lost catalog always strips rights](../rights.md#after-a-lost-catalog).
- **Test:** `tests/faults/fixed/lost_catalog_writes_out_rights.py`.
