# Voters with old disks undid a change unnoticed

- **Found by** a model that tested the known bugs.
- **Showed.** A table was made, and control's files then went back to before it. The table failed every statement, and `status` was healthy.
- **Cause.** Other nodes noted a map up to 200 ms after it was acted on, and a cold start asked only voters and seeds.
- **Fix.** The copies of `accept_loss_rewinds_unnamed_tables.md`, which six nodes save before a log is used. They lie outside `control/`, as the logs
  that they stand for do. A cold start asks every node, and waits for `accept-loss` if one has a later map than the voters. It does not go on by
  itself, since such voters may have been replaced by others that still run.
- **Tests.** `tests/faults/fixed/old_voters_undo_a_change.py`. In `a_log_that_has_opened_is_found_although_no_voter_or_seed_knows_of_it`, whole disks
  go back, and the power fails the moment that a log has opened.
