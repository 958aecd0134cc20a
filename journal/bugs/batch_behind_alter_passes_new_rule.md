# A batch behind ALTER passed a new rule

- **Found by** a model that followed up `batch_behind_alter_overwrites_row.md`.
- **Showed:** a waiting batch saved rows that broke a rule which had been added meanwhile.
- **Cause:** as there.
- **Fix:** the same.
- **Cost:** the same.
- **Test:** `tests/faults/fixed/batch_behind_alter_passes_new_rule.py`.
