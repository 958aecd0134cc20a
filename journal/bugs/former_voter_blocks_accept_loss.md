# A former voter's log kept `accept-loss` from bringing control back

- **Found by** a model that tested the fixes to `accept-loss`.
- **Showed.** All five voters lost their logs, and a node that had voted earlier still had one. After `accept-loss` no leader was elected.
- **Cause.** Control made a new log from a copy of the map only if no node had any log. Otherwise it went on from the longest, whose holder might
  not campaign, and whose voters might have been removed.
- **Fix.** It makes a new log whenever no voter's log has the latest map that a node has seen, or that map's voters. That covers a voter with an
  old disk too. It waits for those voters as any cold start does, so `remove` excuses up to two.
- **Tests.** `tests/faults/long/former_voter_blocks_accept_loss.py`, and `old_logs_do_not_keep_control_from_a_copy_with_other_voters`.
