# A restore's leap was confirmed before it was saved

- **Found by** a model that read the code and the manual.
- **Showed:** no node could save the time. The leap succeeded, and after a cold start the clock was a month behind it.
- **Cause:** each node answered after 1.5 s, saved or not.
- **Fix:** under `leasegrid.restoring`, `leasegrid_clock` waits until most voters have saved that time, or fails after 20 s. A cold start hears at
  least one of those.
- **Cost:** a restore needs most voters' disks to take a write.
- **Test:** `tests/faults/fixed/restore_confirms_unsaved_leap.py`.
