# Four old disks and two dead nodes hid a write

- **Found by** a model that tested the known bugs.
- **Showed:** four stores came back on older copies of their directories, and an acknowledged update was gone with no error.
- **Cause:** the six that answered held just what they would after a power cut with two dead nodes. [three_old_disks](three_old_disks.md) concluded that no rule can tell.
- **Fix:** the bytes cannot, but the file system can: a copied directory has a new time of birth. A store notes that time, and tells a recovery which of its runs it has only as a copy. If copies, lost and silent stores are six together, recovery waits for the silent ones, or for their removal.
- **What remains:** a snapshot of a whole device, or files that are put back inside the same directory, keep the time of birth. For those the earlier argument stands: `tests/faults/open/four_old_devices_and_two_dead_hide_write.py`.
- **Cost:** a cluster that was moved by copying its files needs all its nodes, or `remove`, at its first start. It needs `finalize`.
- **Test:** `tests/faults/fixed/four_old_disks_and_two_dead_hide_write.py`, and `copies_cannot_speak_for_silent_stores_if_together_they_are_six` in `crates/log/src/quorum.rs`.
