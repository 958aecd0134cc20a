# A saved backup lacked files after a remount

- **Found by** a model that tested backups and archives.
- **Showed:** `archive backup` exited with 0, and some of its files lay beneath the mount point.
- **Cause:** as in [the hole](remount_leaves_hole_in_archive.md).
- **Fix:** the same. The backup fails and asks whether the volume is mounted. Another run keeps what it had copied. Holding the directory open instead
  would have kept the volume from being unmounted.
- **Cost:** none beyond that.
- **Test:** `tests/faults/fixed/remount_makes_saved_backup_incomplete.py`.
