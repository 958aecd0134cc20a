# Four old devices and two dead nodes hide a write (open)

- **Found by** a model that tested the known bugs. It is what [four_old_disks_and_two_dead_hide_write](four_old_disks_and_two_dead_hide_write.md) left.
- **Shows:** with six failures, where two are promised, an acknowledged update is gone with no error.
- **Tried:** `decide` in `crates/log/src/quorum.rs` counted every restarted store as a possible copy. On real processes the script then passed, with no answer.
  But its control, a plain power cut with two dead nodes, no longer answered either: `its log cannot be read until more of these nodes answer: 7, 8`. That breaks [a promise](../../docs/operations.md#two-dead-nodes) for two failures, so it was undone.
- **Test:** `tests/faults/open/four_old_devices_and_two_dead_hide_write.py`.

## Why every fix has that cost

Divide the eight nodes into L (two), O (four) and D (two). L is paused, and at a later moment T the two histories part:

| | After T | Then | Must give |
|---|---|---|---|
| A | All lose power at T | L and O start. D stays dead | The old row, since only two nodes have failed |
| B | O's devices get a snapshot at T. A write is sent, and must be acknowledged, since only two nodes are away. All lose power | O's devices are put back. L and O start. D stays dead | Anything but the old row |

L has not run since before T. A snapshot at T holds what a power cut at T can leave, including the file system's own records. So all six disks are equal in A and B, whatever the protocol wrote to them, and
the nodes can start at the same time of day. No program can act differently in the two. It must give up the write in B or the answer in A, each of which is promised, or keep state outside those devices.
A further node is no such place, since this cluster has only eight.
