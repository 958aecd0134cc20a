# A full thin device ended its node

- **Found by** a model that read [full_snapshotted_disks_stop_nodes](full_snapshotted_disks_stop_nodes.md).
- **Showed:** the node exited on a failed sync, and no restart could succeed until the device had room.
- **Cause:** every failed sync ended the node. On ext4 over a full loop device, the error is `ENOSPC`, or else `EIO` after the file system has turned read-only.
- **Fix:** after either, the disk's changes hang. The cluster sets the node aside as stalled, and it goes on serving its clients. Its log names the cause. No sync is ever retried:
  once a trial file can be saved again, the node exits, and its next run trusts only the device.
- **Argued against:** passing for a full disk. A dying disk turns read-only too, and its shards must be rebuilt elsewhere.
- **Cost:** none.
- **Test:** `tests/faults/fixed/full_thin_device_ends_node.py`.
