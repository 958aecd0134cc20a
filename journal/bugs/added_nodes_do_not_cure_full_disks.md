# Adding nodes and draining three full ones changed nothing

- **Found by** a model that tested the operator's tools.
- **Showed.** Three of eight disks were wholly full. Three nodes were added and the full ones drained, as the manual says. No write resumed, and no drain ended.
- **Cause.** A tablet left its group only by saving one more entry in its old log.
- **Fix.** As in [two_full_disks_and_a_restart](two_full_disks_and_a_restart.md): the log ends if a new epoch would have six stores, which now counts the seats of draining members.
- **Cost.** That takeover ends the tablet's transaction leases.
- **Tests.** `a_log_on_three_full_disks_ends_once_one_is_drained_and_another_node_can_take_its_seat` in `crates/log/tests/faults.rs`, and
  `tests/faults/long/added_nodes_do_not_cure_full_disks.py`.
