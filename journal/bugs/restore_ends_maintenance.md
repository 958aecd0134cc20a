# A restore ended every node's maintenance

- **Found by** a model that tested the operator's tools.
- **Showed.** Four seconds after a restore, a spell of 15 minutes was gone.
- **Cause.** Its end is kept in the cluster's time, which a restore moves on by an hour or more.
- **Fix.** The leader compares that time with its monotonic clock. When it has leapt by over 10 s, the ends move by as much.
- **What remains.** A leader that fails between the leap and that commit still lets them end. Three other spans go by the clock that leaps, and were only read:
  `keep_changes`, how long requests' outcomes are remembered, and a day in `catalog-store/src/archiving.rs`.
- **Cost.** None.
- **Test.** `tests/faults/fixed/restore_ends_maintenance.py`.
