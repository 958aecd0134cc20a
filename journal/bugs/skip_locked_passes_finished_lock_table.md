# `SKIP LOCKED` passed a `LOCK TABLE` that had ended

- **Found by** a model that tested the core.
- **Showed:** a statement overwrote a converted row with a price that it had read before the migration.
- **Cause:** each kind of request checked its grant by itself, and `lock_first` did not.
- **Fix:** `note_grant`, which they all call, makes the check.
- **Cost:** none.
- **Test:** `tests/faults/fixed/skip_locked_passes_finished_lock_table.py`.
