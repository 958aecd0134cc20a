# A stopping node failed an export

- **Found by** a study that stopped one node cleanly during a `COPY TO`.
- **Showed:** `58000` after 590,046 rows. So a rolling upgrade ended every long export.
- **Cause:** a query could run again only before its first row, since nothing knew which rows had left.
- **Fix:** [receipts and slices](../queries-outlast-workers.md).
- **Test:** `tests/faults/fixed/exports_outlast_their_workers.py`.
