# A node is removed while a tablet has shards on it (open)

- **Found by** the simulator's `membership` check, in seed 85,731 of 100,000. It has not been shown on real processes.
- **Shows:** node 5 is being removed. A tablet loses its epoch at 11.44 s for want of stores, the leader finds at 11.61 s that nothing depends on node 5, and the
  tablet opens again at 11.99 s with shards there. The run ends at that alarm, so it does not show whether they would be rebuilt.
- **Cause:** not known. A guess is that the owner had reported the stores of a repair that its log had yet to save.
- **No fix was tried.**
- **Test:** `tests/faults/open/node_removed_with_shards.py`.
