# An upgraded sequence stepped back

- **Found by** a model that tested the changes to sequences and portals.
- **Showed:** after 1 to 1000, a step of 50 on 0.2.0, an upgrade and a step of 1, the next value was 952. A backup could also skip values.
- **Cause:** the last value was taken to be one step before the next, which older catalogs do not ensure.
- **Fix:** every new counter has a setting row, so one without is inherited. A change of step or limits counts from just before its next value. That is exact for a step of 1, and otherwise skips less than a step.
- **Test:** `a_cluster_of_version_2_opens_whole`, and `tests/faults/long/upgraded_sequence_steps_back.py`.
