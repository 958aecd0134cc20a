# worker_misses_acknowledged_load

**Found by** a model that tested the core under faults.

**Showed.** Just after a load of jobs had committed, `FOR UPDATE SKIP LOCKED` through an index found none.

**Cause.** A worker passes over a prepare whose rows are all deletions, and a load's prepare has no rows.

**Fix.** It waits for any prepare that has a load.

**Cost.** None.

**Test.** `tests/faults/fixed/worker_misses_acknowledged_load.py`.
