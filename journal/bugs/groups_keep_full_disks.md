# Groups kept their full disks

- **Found by** a model that tested the operator's tools.
- **Showed.** With three full disks in a group its tablets took no writes, though eight other nodes had room, until one was drained.
- **Cause.** A group was the next seven nodes that were up, whatever their disks.
- **Fix.** When a tablet reports that it is out of room, the leader asks its group who is full. If passing over those gives six stores,
  the tablet gets a new epoch in such a group. Otherwise nothing changes, so that its reads go on.
- **Cost.** That takeover ends the tablet's transaction leases. A new leader learns of the full disks only by the next stall.
- **Test.** `tests/faults/fixed/groups_keep_full_disks.py`.
