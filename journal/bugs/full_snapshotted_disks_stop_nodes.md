# A full disk that must copy on write stopped its node

- **Found by** a model that tested the system.
- **How it showed.** After a snapshot, a node on a full btrfs disk exited with "No space left on device".
- **Cause.** Any failure of a journal's write counted as a failed sync.
- **Fix.** If the file system is indeed full, the store refuses appends and repeats that frame, whose blocks hold nothing acknowledged. The same error from a thin device, under a file system with room, still ends the node.
- **Test.** `tests/faults/long/full_snapshotted_disks_stop_nodes.py`.
