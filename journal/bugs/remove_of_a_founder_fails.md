# `remove` of a voter that died in the founding failed

- **Found by** a model that reviewed [founding_voter_counts_as_lost](founding_voter_counts_as_lost.md).
- **Showed:** the cluster stopped waiting and started, but `remove` exited with 1 and `the cluster has no node 3`. Nothing kept that node from joining later.
- **Cause:** a node enters the map when it joins, and this one never had.
- **Fix:** the leader first admits the others, and then gives a voter that never joined an entry, which is removed like any other.
- **Test:** `tests/faults/fixed/remove_of_a_founder_fails.py`.
