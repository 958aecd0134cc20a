# Stable functions in triggers saw half a transfer

- **Found by** a model that tested 0.6.0.
- **Showed:** in `WHEN`, as a trigger's function and in `EXECUTE`'s arguments they summed to 110 of 100.
- **Cause:** only calls in the statement's own expressions shared a snapshot.
- **Fix:** the snapshot belongs to the scope, which every call has. See [the rule](../statement-scope.md).
- **Cost:** A write with a stable trigger takes a snapshot of all tables.
- **Test:** `tests/faults/fixed/stable_function_in_trigger_sees_half_a_transfer.py`.
