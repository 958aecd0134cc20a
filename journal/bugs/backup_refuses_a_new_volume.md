# A backup refused a new volume

- **Found by** a model that tested the system.
- **How it showed.** `backup` called an empty ext4 volume not empty, and `archive backup` could not list it.
- **Cause.** It has `lost+found`, which only root may read.
- **Fix.** Both ignore that directory.
- **Test.** `tests/faults/long/backup_refuses_a_new_volume.py`.
