# A function beside lease_use let the fence be skipped

- **Found by** a model that tested [the order of calls](../call-order.md). No release had it.
- **How it showed.** `WITH held AS (SELECT lease_use(..), f()) UPDATE .. FROM held` found no row, and so never ran `held`. A revoked holder's insert then committed. Acquires, releases, advisory locks and `set_config` were skipped likewise.
- **Cause.** An item with a volatile function runs only if a row reaches it, and that took its built-in calls along.
- **Fix.** An item or subquery that leases, or has a built-in call that acts, always runs, and first.
- **Cost.** A function beside such a call runs though no row needs it, as in 0.6.0.
- **Test.** `tests/faults/fixed/function_beside_lease_use_lifts_fence.py`.
