# A full disk stopped a node at its first start after an upgrade

- **Found by** a model that tested the operator's tools.
- **Showed:** the node exited, since it could not add a checksum to `node.toml`. With three such disks the cluster did not start.
- **Cause:** any failure to write that file was fatal, though the old one would do.
- **Fix:** a node that has the file goes on with it, and tries again at its next start.
- **Test:** `tests/faults/long/full_disk_stops_upgraded_node.py`, and `tests/faults/fixed/unwritable_identity_stops_node.py`.
