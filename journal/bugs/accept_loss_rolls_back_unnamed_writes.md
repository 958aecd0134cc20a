# `accept-loss` rolled back commits in tables that it did not name

- **Found by** a model that reviewed commits over many tablets.
- **Showed.** A commit was prepared in 20 tables when the log of one more participant was lost. `accept-loss` named only that one's table, and the
  others dropped their writes. They see the same if the commit was acknowledged, and its gateway lost before it told them. If the lost tablet
  is the hub, some may even have applied it. None is left stuck.
- **Cause.** An emptied tablet answers that it never voted, and only tablets with losses of their own were listed.
- **Fix.** The assessment asks every owner for its prepares, and names the keys of each transaction that waits for a lost log. Their indexes are rebuilt too.
  Committing them would be no safer, since the lost tablet may have refused.
- **Cost.** A message to each owner for each assessment.
- **Tests.** `tests/faults/long/accept_loss_rolls_back_unnamed_writes.py`, and `a_prepare_is_named_only_with_the_loss_of_a_tablet_that_it_waits_for`.
