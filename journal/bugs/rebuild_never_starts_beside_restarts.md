# One crashing node keeps a dead one from being rebuilt

- **Showed:** while one node restarted every 12 s, another's shards were still not rebuilt 84 s after its death. The manual says 20 s.
- **Cause:** each tablet timed the wait in its own memory, and a restart of any member of its group reopens it.
- **Fix:** each node times absences for all its tablets. While one is shorter than the wait, it asks a random node each second and takes the longer time,
  so a node that restarts catches up. Only a stop of the whole cluster starts the wait again, which is right: the missing node may just be the last to start.
- **Not chosen** (argued, not built): a timer on each node alone misses the tablets of the node that keeps crashing. Asking only the leader misses a crashing leader.
  A time of death in the map needs a clock that all nodes share and that never leaps, which the cluster's time is not, and a change to three formats.
- **Tests:** `tests/faults/long/rebuild_never_starts_beside_restarts.py`, and `the_wait_for_a_dead_store_outlasts_reopenings_and_restarts_of_every_node` in `lg-rows`.
