# A hung archive blocked a backup elsewhere

- **Found by** a model that tested the fix which brought it in.
- **Showed:** a backup to a sound volume waited behind one to a hung volume.
- **Cause:** all archives' jobs shared two turns on each node, and a task kept its turn while it hung.
- **Fix:** each archive has two turns of its own. A task gives up the turn that it shares with loads after a second. Opening a directory, which can hang too, has left the threads that other work needs.
- **Cost:** a node can hold two tasks' memory for each archive in use, beside three of loads.
- **Test:** `tests/faults/fixed/hung_archive_blocks_backup_elsewhere.py`.
