# Tokens fell after another backup's restore

- **Found by** a model that tested the fixes to backups.
- **Showed:** an older backup was restored in place, the cluster was lost, and a newer one went into a new cluster. Tokens were 17 minutes lower.
- **Cause:** the margin grew with each backup's own age, so the older one had leapt further.
- **Fix:** the first backup after a restore leaves its clock and dates in the catalog, and later ones copy them. A restore also counts from
  that moment, so all those backups leap to one line, which rises with the date. The root of a great age rises too slowly to cover
  restarts, so the line has a quarter of the age on top. Wrong dates at a later backup no longer matter.
- **Cost:** a restore uses up more tokens, at most a quarter of the cluster's life and the root. The first backup writes one row. Where that
  was long ago, two restores must be 80 s apart for each cold start between them; a fresh backup needed only seconds.
- **Test:** `tests/faults/fixed/tokens_fall_after_another_backups_restore.py`, and `a_restore_passes_an_earlier_one_of_any_other_backup` in
  `crates/backup/src/tokens.rs`.

## Why some cases must remain

A restore into a new cluster sees only the backup and today's dates. Take two histories with the same backup. In one the old cluster was lost
at once. In the other it ran for a year, and the dates are now a year behind. The restore sees the same in both, so it must leap as far as the
second needs, and that holds for any span. Tokens have 63 bits, so no such leap exists. The same goes for leaps that others made: if every
backup must pass a restore of any later one, which must itself pass its own clock by a margin, then a chain of quick restores has no bound.
Only something that outlives both clusters can know the last token. The operator can pass it with `leasegrid_clock`.
`tests/faults/fixed/tokens_fall_when_dates_are_behind.py` shows it.
