# `backup` failed at once on a node that was starting

- **Found by** a model that tested the operator's tools.
- **Showed.** `the cluster has no id yet (57P03)`, although later in its run it outlasts a restart of the whole cluster.
- **Cause.** Its first connection came before the loop that tries again.
- **Fix.** That one is tried again too, unless nothing answers, which more likely means a wrong address.
- **Test.** `tests/faults/fixed/backup_awaits_a_starting_node.py`.
