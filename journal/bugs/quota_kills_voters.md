# A quota killed voters

- **Found by** a model that tested control.
- **How it showed.** On disks that gave `EDQUOT`, voters exited at each change to the map, where with `ENOSPC` they wait.
- **Cause.** Only the store's journal knew both errors. Control's files, segments and spills knew one.
- **Fix.** The disk reports both as one kind, and spills take both.
- **Cost.** None.
- **Test.** `tests/faults/fixed/quota_kills_voters.py`.
