# A restarted `follow` hid old disks from a restore

- **Found by** a model that tested the operator's tools.
- **Showed:** once `follow` had begun a new chain on old disks, a restore in place no longer refused, and tokens fell.
- **Cause:** the new chain lay in the cluster's own past, and nothing told of the step back.
- **Fix:** `follow` and `backup` first leave a file under `undone/` if the cluster cannot show that it has passed a followed archive. A restore in
  place refuses until the clock has passed that file's bound. Leaping by 30 days instead would have ended every feed.
- **Cost:** it also asks for the highest token after a lost catalog, or `stop --archive-is-gone`.
- **Test:** `tests/faults/fixed/restarted_follow_hides_old_disks_from_restore.py`.
