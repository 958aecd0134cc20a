# Two full disks and a restart stalled tablets

- **Found by** a model that tested the operator's tools.
- **Showed.** Two of eight disks were full, and a third node restarted. Writes waited 16 s and more, though all eight were up.
- **Cause.** A log names one run of each store, so it had five left that took writes. It counted seven, and waited to save a handover.
  One that was begun while that node was down had only seven members, and waited for room.
- **Fix.** A stuck log ends if full and restarted stores leave it fewer than six, and a new epoch would have six.
- **Cost.** That takeover ends the tablet's transaction leases, as any unplanned one does.
- **Tests.** `a_log_ends_if_full_disks_have_used_up_its_spares_and_another_store_restarts` in `crates/log/tests/faults.rs`, and `tests/faults/long/two_full_disks_and_a_restart.py`.
