# A drain beside two full disks stopped writes

- **Found by** a model that tested the operator's tools.
- **Showed.** Two of eight disks were full. Draining a third node stopped every table until the drain was cancelled.
- **Cause.** A group takes a draining node only to make six, and counted the full ones.
- **Fix.** A group that [passes over full disks](groups_keep_full_disks.md) takes draining nodes to make six with room. The drain then waits.
- **Cost.** Tablets stall for a moment when the drain begins, until the leader has learnt of the full disks.
- **Test.** `tests/faults/fixed/drain_beside_full_disks_stops_writes.py`.
