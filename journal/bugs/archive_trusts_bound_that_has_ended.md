# An archive restore trusted a bound on tokens that had ended

- **Found by** a model that read the code and the manual.
- **Showed:** tokens fell 60 days after `stop --archive-is-gone`, and after a standby was restored from a portable backup.
- **Cause:** neither leaves a file in the archive, and nor does the loss of the catalog.
- **Fix:** a restore also leaps as far as the dates say, counted from the last round and from the cluster's first portable backup, which `follow`
  notes each minute. Dates only ever add. Refusing instead would have made every archive restore ask for a token, since no archive can rule these out.
- **Cost:** tokens can still fall if the bound ended unseen and the dates are also wrong, or the clock also leapt.
- **Test:** `tests/faults/fixed/archive_trusts_bound_that_has_ended.py`.
