# group_by_common_key

**Found by** a model that tested queries.

**How it showed.** A GROUP BY with count and sum failed with 53200 when a fifth of the rows had one key.

**Cause.** The last aggregate held raw rows before it grouped them, and no split parts one key.

**Fix.** After the last split it folds rows as they come, unless a call must collect them.

**Test.** `joins_groups_and_sorts_that_do_not_fit_spill_or_queue_and_keep_their_answers` in `tests/cluster/queries.rs`.
