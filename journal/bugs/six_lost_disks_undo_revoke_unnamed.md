# `accept-loss` undid a `REVOKE` in silence when all six nodes that had noted it were lost

- **Found by** a model that tested the fix in [accept_loss_names_missed_grants](accept_loss_names_missed_grants.md).
- **Showed.** Two keepers of the spare copies were down during a `REVOKE`, and the other six then lost their disks. `accept-loss` went on
  from an old copy, named nothing, and the role could read again.
- **Cause.** An empty disk's lack of notes was taken for "nothing has changed", and nodes that were away were not counted.
- **Fix.** If six of the stores of the catalog's log are away or have never kept notes, `accept-loss` says that any change may be missing.
  It cannot name the objects, since no record of them is left. Other nodes do not count, or every large cluster would get that line.
- **Test.** `tests/faults/fixed/six_lost_disks_undo_revoke_unnamed.py`.
