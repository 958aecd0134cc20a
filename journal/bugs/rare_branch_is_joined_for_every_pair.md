# A subquery that few rows reach was joined for every pair

- **Found by** a model that tested the fix for [list_behind_or_exhausts_gateway](list_behind_or_exhausts_gateway.md).
- **Showed:** `NOT is_new OR NOT EXISTS (.. a = u.a OR b = u.b)` did not finish over 100,000 rows, of which five were new.
- **Cause:** a rehearsal weighed its own cost, but not that of the plain join, which also answers for the rows that the guard spares.
- **Fix** (`query/src/statement/growth.rs`): the plain join must be on a unique key of one side, or need only one match of its key, or have at most 20 rows to test.
  Counting the rows that pass the guard was rejected: they may come from the very join that the subquery must get beneath.
- **Cost:** other subqueries stay guarded, and send their outer rows through the gateway.
- **Test:** `tests/faults/long/rare_branch_is_joined_for_every_pair.py` and `tests/clients/test_differential_branches.py`.
