# `accept-loss` took tablets back to their old logs

- **Found by** a model that tested the known bugs.
- **Showed.** Two voters were down, and the other three then lost their copies of the map. `accept-loss` said that nothing was lost, but acknowledged rows were gone.
- **Cause.** Only the map says which log is a tablet's state, and only voters saved it. The old map named logs that stores had dropped from
  memory but still had in their journals, so those opened without complaint, and the later ones were deleted.
- **Fix.** Every node saves the map. An owner uses a new log only once six nodes have saved a map that names it. After `accept-loss` the leader
  asks all nodes, and goes on from the latest copy. It waits for nodes that are away if six copies could be missing. Epochs leap, since stores may
  hold unopened logs of the next ones. Every node saves the cluster's time too, which was lost with the voters.
- **Cost.** Each takeover, move, split and merge waits for one more round of syncs. Every node syncs one more file up to five times a second while
  the map changes, and its time every 10 s. A cold start asks every node, and waits 1.5 s longer if more than two are silent.
- **What remains.** Six old or empty disks can hide a log. So can fewer, if others were full when it opened.
- **Tests.** `tests/faults/long/accept_loss_rewinds_unnamed_tables.py`, and `crates/control/tests/plane/history.rs`.
