# A choice for each group changed between batches

- **Found by** a model that tested the fix in [in_subquery_changes_between_batches](in_subquery_changes_between_batches.md).
- **Showed:** `(kind, id) NOT IN (SELECT kind, (array_agg(id))[1] .. GROUP BY kind)` over a sorted view deleted every row of 216 kinds in 1,000. No release has it.
- **Cause:** the test of `kind` moves beneath the choice, so that was not held. But one kind's rows come in many batches.
- **Fix:** it is held unless every condition on the outer row moves beneath it.
- **Test:** `tests/faults/fixed/grouped_choice_changes_between_batches.py`.
