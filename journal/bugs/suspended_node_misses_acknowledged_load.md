# suspended_node_misses_acknowledged_load

**Found by** a model that tested the core under faults.

**Showed.** A node whose clock had missed a pause did not find a row that an acknowledged load had brought back.

**Cause.** A guessed snapshot relies on each read telling of later writes. A read that found an old version in a memtable told nothing of a later load.

**Fix.** Such a read gives the load's time.

**Cost.** None.

**Test.** `a_snapshot_hears_that_a_later_load_has_its_key` in `crates/rows/tests/rows/loads.rs`, and `tests/faults/long/suspended_node_misses_acknowledged_load.py`.
