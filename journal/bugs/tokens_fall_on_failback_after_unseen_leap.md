# Tokens fell when a backup went back into its own cluster

- **Found by** a model that tested the known bugs.
- **Showed:** a standby had leapt by a month. The first cluster restored the same backup with no option, and issued lower tokens.
- **Cause:** the cluster's id was taken for proof that no other had issued tokens.
- **Fix:** a restore without an option needs two things. The cluster is in the era of the backup, so it has had no cold start since. And the backup's directory has no mark, which every restore into another cluster leaves.
- **Considered:** the era alone. It misses this very script, whose first cluster never stops.
- **What remains:** a standby that was restored from a copy, beside a cluster that never stopped, leaves no trace. Both were then issuing tokens before the restore, which still leaps by the dates.
- **Cost:** after a full stop, a drill, or with a backup of 0.4.0, a restore in place needs `--trust-dates` or `--highest-token`.
- **Test:** `tests/faults/fixed/tokens_fall_on_failback_after_unseen_leap.py` and `restore_after_break_goes_by_dates.py`. `tokens_fall_on_failback.py` now demands the refusal, and then higher tokens with `--trust-dates`.
