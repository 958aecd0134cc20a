# Spare copies missed a change whose gateway died

- **Found by** a model that tested the fixes to `accept-loss`.
- **Showed.** A node died in the commit of a `TRUNCATE`. When the catalog was lost 15 s later, `accept-loss` deleted the table's new rows as storage of no table.
- **Cause.** The copies were updated only when a gateway announced a change, or the catalog's tablet reopened.
- **Fix.** Each keeper also compares versions every 2 s.
- **Cost.** Four reads of one row a second, in an idle cluster too. A node that comes into the group gets its copy up to 2 s later.
- **Tests.** `tests/faults/long/spare_catalog_misses_a_change_for_good.py`, and `tests/faults/fixed/spare_catalog_takes_an_unannounced_change.py`.
- **Reaching the case.** Both scripts once killed the gateway while the owner was paused. The owner then woke to its prepare and a broken connection at once,
  and six commits of eight were rolled back, whole, as an unanswered one may be. Now the gateway is only paused until the owner has had time to vote: nine of nine
  committed. If one is rolled back all the same, the scripts check that and try another table, and fail if none commits.
  With the comparison of versions taken out, each script failed in two runs of two.
- **Losing the catalog.** Five lost disks stopped being enough once six stores had each small record whole: `accept-loss` rightly said that nothing was lost, and all 13 tables
  had their rows. So the long script takes the logs and spare copies of six. With the comparison put off, it failed in two runs of two.
