# A node vouched for copied files that were never synced

- **Found by** a model that tested power cuts.
- **How it showed.** A directory was copied to another disk, and `status` was healthy. A power cut then emptied its files, and two more lost disks cost rows.
- **Cause.** A node took the files that it started on for synced.
- **Fix.** It syncs their file system before it reads any. One call does that, where a sync of each file would take minutes on a large store.
- **Cost.** A restart waits for whatever else is unsynced on that file system.
- **Test.** `tests/faults/fixed/copied_directory_is_never_synced.py`. The power cuts of `tests/promises` no longer sync a copied disk.
