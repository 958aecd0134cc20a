# A woken node gave an old restore point

- **Found by** a model that tested the operator's tools.
- **Showed:** `leasegrid_clock(0)` was 7 s old after a pause, so `--to-clock` lacked an acknowledged write.
- **Cause:** it read the node's own clock.
- **Fix:** it first takes a snapshot, which asks every owner.
- **Cost:** one round to all owners, and it waits for a tablet that is closed. Commands that only need some reading give a floor of 1.
- **Test:** `tests/faults/fixed/woken_clock_makes_restore_lack_commits.py`.
