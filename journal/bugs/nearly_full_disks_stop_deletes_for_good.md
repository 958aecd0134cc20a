# On nearly full disks, deletes and DROP TABLE failed for good

- **Found by** a model that tested full disks.
- **How it showed.** Leases went on, as promised, and filled the log of a tablet that could not flush. Then deletes, leases and `DROP TABLE` all failed with `53000`.
- **Cause.** A cramped tablet trimmed its log only if it had no unflushed rows, or some deletions.
- **Fix.** At half of its limit the log is flushed into the reserve, rows and all. Should that fail too, leases stop at the limit, and deletes and `DROP TABLE` have as much room again.
- **Cost.** Each such tablet takes some of the reserve once, for rows whose log it then frees.
- **Test.** `tests/faults/fixed/nearly_full_disks_stop_deletes_for_good.py`.
