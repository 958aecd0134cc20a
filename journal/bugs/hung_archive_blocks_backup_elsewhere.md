# A hung archive blocks a backup elsewhere (open)

- **Found by** a model that tested the fix which brought it in.
- **Shows:** a backup to a sound volume waits behind one to a hung volume.
- **Cause:** all archive jobs share two turns on each node. That is kept, since before they could stop every load.
- **Test:** `tests/faults/open/hung_archive_blocks_backup_elsewhere.py`.
