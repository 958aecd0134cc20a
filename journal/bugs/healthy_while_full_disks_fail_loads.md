# `status` was healthy while no load could be stored

- **Found by** a model that tested the operator's tools.
- **Showed.** Three of eight disks were filled while no tablet had rows to flush. Every load failed with `53100`, and `status` had no problem and no note.
- **Cause.** Only a failed flush or a failed write of a journal told control of a full disk.
- **Fix.** Every node looks at its free space and inodes every 5 s, and reports a disk that takes no segment.
- **Cost.** One `statvfs` in that time.
- **Test.** `tests/faults/fixed/healthy_while_full_disks_fail_loads.py`.
