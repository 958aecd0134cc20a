# A node vouched for copied files that were never synced

- **Found by** a model that tested power cuts.
- **How it showed.** A directory was copied to another disk, and `status` was healthy. A power cut then emptied its files, and two more lost disks cost rows.
- **Cause.** A node took the files that it started on for synced.
- **Fix.** It syncs them before it reads any.
- **Cost.** See [restart_waits_for_others_writes](restart_waits_for_others_writes.md).
- **Test.** `tests/faults/fixed/copied_directory_is_never_synced.py`. The power cuts of `tests/promises` no longer sync a copied disk.
