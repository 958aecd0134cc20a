# Spare copies missed a change whose gateway died

- **Found by** a model that tested the fixes to `accept-loss`.
- **Showed.** A node died in the commit of a `TRUNCATE`. When the catalog was lost 15 s later, `accept-loss` deleted the table's new rows as storage of no table.
- **Cause.** The copies were updated only when a gateway announced a change, or the catalog's tablet reopened.
- **Fix.** Each keeper also compares versions every 2 s.
- **Cost.** Four reads of one row a second, in an idle cluster too. A node that comes into the group gets its copy up to 2 s later.
- **Tests.** `tests/faults/long/spare_catalog_misses_a_change_for_good.py`, and `tests/faults/fixed/spare_catalog_takes_an_unannounced_change.py`.
- **The long script is unsteady.** It assumes that the unanswered `TRUNCATE` commits, and it may as well be rolled back. That became usual once changes
  [ended all trust](old_definition_after_new_one.md) and were noted before their commit. The kill was moved from 0.15 to 0.4 s, and the setup still fails in about one run
  of three, for a reason that is not known. It should try other tables until one commits. The quick script accepts a rollback, and so can pass without reaching its case.
