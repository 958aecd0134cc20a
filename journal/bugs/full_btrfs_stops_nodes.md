# A full btrfs disk stopped its node

- **Found by** a model that tested the system.
- **How it showed.** A node exited when another program filled its disk. Three such voters stopped the cluster.
- **Cause.** btrfs copies on write, so overwriting a journal's zeroed file needed room.
- **Fix.** A node marks its directory so that new files are written in place, as `chattr +C` does. That gives up btrfs's checksums for the node's own.
- **Test.** `tests/faults/long/full_btrfs_stops_nodes.py`.
