# A failed batch fired a cascade's trigger twice

- **Found by** a model that tested 0.6.0.
- **Showed:** a session's advisory lock was taken twice.
- **Cause:** each write of a batch forgot that an earlier one had acted, so the batch ran again one by one.
- **Fix:** a batch needs a `Closed`, which counts cascades. It also remembers, for a trigger that is newer than the plan. See [the rule](../statement-scope.md).
- **Cost:** Such deletes run one by one.
- **Test:** `tests/faults/fixed/failed_batch_fires_cascades_trigger_twice.py`.
