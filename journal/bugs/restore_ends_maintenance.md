# A restore ended every node's maintenance

- **Found by** a model that tested the operator's tools.
- **Showed.** Four seconds after a restore, a spell of 15 minutes was gone.
- **Cause.** Its end is kept in the cluster's time, which a restore moves on by an hour or more.
- **Fix.** The ends move with each leap that the map notes, which needs `finalize`.
- **Cost.** None.
- **Test.** `tests/faults/fixed/restore_ends_maintenance.py`.
