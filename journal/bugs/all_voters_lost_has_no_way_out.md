# With all five voters' logs lost, no copy of the map could be used

- **Found by** a model that tested the fixes to `accept-loss`.
- **Showed.** Seven nodes had the latest map and every row was intact, but the only advice was to empty every node.
- **Cause.** A cold start needed at least one Raft log to go on from.
- **Fix.** Once the voters of the latest map that a node has seen all answer without a log, control waits for `accept-loss`. The first of them then
  installs the latest copy as a snapshot. Its term and index leap, since running nodes know the old term and former voters have old logs.
  A node that is no voter also shows the marks of its copy, or voters that had lost the cluster's id took it for a stranger.
- **Tests.** `tests/faults/long/all_voters_lost_has_no_way_out.py`, and `control_goes_on_from_a_copy_once_every_voter_has_lost_its_log`.
