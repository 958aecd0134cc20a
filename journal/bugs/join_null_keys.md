# join_null_keys

**Found by** a model that tested queries.

**How it showed.** A join failed with 53200 when many rows had a NULL key.

**Cause.** They all hash alike, so no spill could part them.

**Fix.** A join's spill deals such rows to any share. They match nothing, so outer joins are right too.

**Test.** `joins_groups_and_sorts_that_do_not_fit_spill_or_queue_and_keep_their_answers` in `tests/cluster/queries.rs`.
