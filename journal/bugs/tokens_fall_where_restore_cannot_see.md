# Tokens fell where a restore could not see

- **Found by** a model that tested the operator's tools.
- **Showed:** with dates that were behind, after a leap of the old cluster's clock, or with backups of 0.1.0, a new cluster issued lower tokens
  without a word.
- **Cause:** a backup cannot bound later tokens, and the default guessed from dates.
- **Fix:** `restore` into another cluster, or into its own if that one's clock is behind the backup's, refuses without `--highest-token` or
  `--trust-dates`. The first script demanded that a plain restore succeed. The test now demands a refusal that changes nothing, or higher tokens.
- **Cost:** scripts that restore into a new cluster need an option. The backup's own cluster needs none, since its clock has passed its own tokens. It
  still goes by dates for a standby's: `tests/faults/open/tokens_fall_on_failback_after_unseen_leap.py`.
- **Test:** `tests/faults/fixed/tokens_fall_where_restore_cannot_see.py`.
