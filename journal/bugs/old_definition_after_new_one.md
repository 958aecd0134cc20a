# One node went by the old catalog after another had gone by the new

- **Found by** a model that reviewed the known limits.
- **Showed.** A `REVOKE` committed, and its node died before it had told all the others. One node refused the role, and another then still served it.
- **Cause.** A node trusts its copy for 3 s after a check. A change waited that out before it answered, but could be seen before.
- **Fix.** A change that does more than add names ends all trust before it commits.
  1. It bars the catalog's version row. That is a claim beside its lease, so it moves with the tablet, and is lost only with the lease and the commit.
  2. A check reads the row and the bar in one step, and gives no trust under a bar. The owner notes whom it has given trust, and when.
  3. The change tells those nodes, and waits for each to answer or for its trust to run out. A new owner counts every node as of its own start.

  So while a node trusts its copy, no such change has committed beyond it. The lease alone is no bar, since an open `REVOKE` may hold that for long.
- **Cost.** Three more round trips in such a commit, with its tables held. Meanwhile each statement on any node shares a read of the version.
  `ALTER TABLE … ADD` beside a writer, on eight local nodes of a busy machine:

  | | Before | After | The writer's longest wait, before | After |
  |---|---|---|---|---|
  | All up | 70 ms | 77 ms | 0.11 s | 0.10 s |
  | A node in use was just killed | 3.46 s | 2.62 s | 0.04 s | 2.59 s |
  | It has been dead for 4 s | 3.43 s | 82 ms | 0.23 s | 0.08 s |
- **Test.** `tests/faults/fixed/old_definition_after_new_one.py`, and `a_writer_hears_of_all_that_may_trust_its_row_and_bars_them_through_a_move`.
