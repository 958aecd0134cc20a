# A failed disk passed for healthy

- **Found by** `faults::an_owners_disk_stalls_fills_up_and_fails`, which failed now and then after [this fix](full_thin_device_ends_node.md).
- **Showed:** for about six seconds after a node had logged that its disk takes no more writes, `status` was healthy, with that node up. The test took that for
  healed, and put its next fault on a disk that had already stopped.
- **Cause:** such a disk's changes hang, so only the timers for stalls noticed it.
- **Fix:** the node reports it at once, and that is a problem until the node is set aside.
- **Cost:** none.
- **Test:** `tests/faults/fixed/failed_disk_passes_for_healthy.py`. The first test now also demands the exit that the manual promises once there is room.
