# Running nodes did not name the voter that control waited for

- **Found by** a model that tested the operator's tools.
- **Showed.** One voter died and two restarted. On the other nodes `status` asked for three voters to be up, which they were, and `/readyz` was 200 while statements hung.
- **Cause.** Only a node that is joining works out what a cold start waits for, and nobody asked it. Its answers to pings counted for `/readyz`, though it served nothing.
- **Fix.** A node that finds no leader asks the voters why they wait. `/readyz` counts only nodes that have a map.
- **Cost.** Five more calls for a `status` without a leader.
- **Tests.** `nodes_that_kept_running_name_the_voter_that_restarted_ones_wait_for` in `crates/control/tests/plane/voters.rs`, and
  `tests/faults/fixed/status_hides_the_awaited_voter.py`.
