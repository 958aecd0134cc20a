# `DO NOTHING` dropped its trigger's leases

- **Found by** a model that tested 0.6.0.
- **Showed:** a block committed an orphan.
- **Cause:** it gave up every lease on a skipped key since the statement's start.
- **Fix:** that needs a `Closed`. Any other gives up only what it took after the row's triggers. See [the rule](../statement-scope.md).
- **Cost:** If such a statement starts again, it keeps the first attempt's leases.
- **Test:** `tests/faults/fixed/do_nothing_drops_triggers_leases.py`.
