# A copy of a cluster dialled its original

- **Found by** a model that tested the operator's tools.
- **Showed.** A copy at other addresses, whose `peers` named only itself, replaced members of the running original.
- **Cause.** Nodes dialled the addresses in their saved contacts, Raft logs and maps.
- **Fix.** A node whose own address and seeds are all new neither dials nor passes on a saved address. As the leader of a cold start it erases them from the map, before any node sees that. Each node brings its own when it joins.
- **Cost.** A cluster that moves must list its new addresses in `peers`. A copy that lists a node of the original [was another bug](copy_with_one_old_peer_harms_original.md).
- **Test.** `tests/faults/fixed/copy_of_cluster_finds_and_stops_original.py`.
