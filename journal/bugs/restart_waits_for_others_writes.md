# A restart waited for other programs' writes

- **Found by** the full check, in which seven fault scripts failed within two minutes. Four of them restart nodes. In one, a node still refused connections 44 s after its start, while in another control went on committing verdicts at its usual pace.
- **How it showed.** A node that restarted on a shared file system stayed down until all that anyone had written there was on the disk. It also forced those writes out, ahead of its neighbours' syncs. That this caused the seven failures is inferred from their logs.
- **Cause.** The fix of [copied_directory_is_never_synced](copied_directory_is_never_synced.md) called `syncfs`.
- **Fix.** The node syncs its own files and folders, 32 at a time.
- **Cost.** On a loaded host, a start on 100,000 files took 4.3 s, and 9.8 s if none was synced yet. Beside 4 GB of another program, a small node listened after 0.04 s, where it took 11.3.
- **Test.** `tests/faults/fixed/restart_waits_for_others_writes.py`.
