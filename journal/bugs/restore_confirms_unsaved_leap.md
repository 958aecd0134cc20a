# A restore's unsaved leap does no harm

- **Suspected by** a model that read the code: each node confirms a leap after 1.5 s, whether or not it has saved the time.
- **Tried:** no node could write `control/time`, a restore leapt by a month, and all nodes were killed. On 0.4.0 too, no file had the
  leap, and yet the clock was past it after the cold start.
- **Why,** by reading: a restore commits after its leap, so the catalog's log has that time, and clocks pass a tablet's as it opens.
- **A wrong guess:** we first had the leap wait for most voters' disks. The test passed without that, so we took it out again.
- **Test:** `tests/faults/fixed/restore_confirms_unsaved_leap.py`.
