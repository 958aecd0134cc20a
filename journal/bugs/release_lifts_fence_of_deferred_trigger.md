# A release lifted the fence from a deferred trigger

- **Found by** a model that tested 0.6.0.
- **Showed:** after `lease_release()`, the commit's trigger overwrote the successor's update.
- **Cause:** a release waited only for its own statement's writes.
- **Fix:** while deferred triggers wait, releases wait for the transaction's end. See [the rule](../statement-scope.md).
- **Cost:** The lease is held until then.
- **Test:** `tests/faults/fixed/release_lifts_fence_of_deferred_trigger.py`.
