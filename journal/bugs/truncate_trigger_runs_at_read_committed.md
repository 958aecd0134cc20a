# A lone `TRUNCATE` ran its triggers at READ COMMITTED

- **Found by** a model that tested 0.6.0.
- **Showed:** under SERIALIZABLE, a trigger overwrote another's update.
- **Cause:** a lone definition lowers its level, since it shows no rows.
- **Fix:** its code runs in a frame at the level that it had. So do the functions that `ALTER TABLE` calls. See [the rule](../statement-scope.md).
- **Cost:** That of the level.
- **Test:** `tests/faults/fixed/truncate_trigger_runs_at_read_committed.py`.
