# A release beside a function lifted the fence

- **Found by** a model that tested 0.6.0.
- **Showed:** `SELECT lease_release(), store(..)` saved a stale holder's write.
- **Cause:** the statement counted as a write only once the function's own statement began.
- **Fix:** one with volatile code counts as a write from its start. See [the rule](../statement-scope.md).
- **Cost:** Such a release takes effect at the commit.
- **Test:** `tests/faults/fixed/release_beside_function_lifts_fence.py`.
