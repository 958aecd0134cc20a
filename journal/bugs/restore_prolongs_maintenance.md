# A restore prolonged maintenance

- **Found by** a model that tested the fix which brought it in.
- **Showed:** a spell of 15 s lasted 65 minutes.
- **Cause:** two fixes each moved its end by the leap.
- **Fix:** the leader's own look for a leap is gone. The planner moves the ends as it notes one.
- **Cost:** None.
- **Test:** `tests/faults/fixed/restore_prolongs_maintenance.py`.
