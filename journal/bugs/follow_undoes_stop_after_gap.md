# `follow` undid a stop after a gap

- **Found by** a model that tested the operator's tools.
- **Showed:** archiving was on again after `archive stop`.
- **Cause:** after a gap it began a new chain without looking for a stop.
- **Fix:** it looks for the stop in the archive first. So it ends at the stop that made the gap in the first script, and the test checks that instead.
- **Cost:** none.
- **Test:** `tests/faults/fixed/follow_undoes_stop_after_gap.py`.
