# An unmounted volume left a hole in an archive

- **Found by** a model that tested backups and archives.
- **Showed:** the volume was away for 6 s. `follow` said nothing and `list` offered any moment, but `restore` lacked a round.
- **Cause:** a node looked for the command's landmark only on opening, and a write makes missing directories. So rounds went beneath the mount point.
- **Fix:** every read, listing and write of a directory looks for the landmark before and after, and a write then looks for its own file. The round
  fails and is done again. For holes that exist, `list` shows each unbroken span, and `follow` takes a backup if none follows the last hole.
- **Cost:** a few more `stat` calls for each file. `list` reads only the rounds whose successor starts over 4.5 s later, so only `verify` and
  `restore` notice a missing round that was very short.
- **Test:** `tests/faults/fixed/remount_leaves_hole_in_archive.py`, and `test_a_hole_among_the_rounds..` in `tests/clients/test_archive.py`.
