# Tokens fell after a later backup's restore, and after restores from archives

- **Found by** a model that tested the fixes to backups.
- **Showed:** backup 1 was restored, backup 2 was taken of that cluster and restored, and then backup 1 went into a new cluster. Its tokens were an hour lower.
  They also fell after a leap by `leasegrid_clock`, and by 30 days when an archive was restored into a standby and then into its own cluster.
- **Cause:** each restore began a new [line](tokens_fall_after_another_backups_restore.md), a margin above the old one. Nothing told earlier backups of that, or of other leaps.
- **Fix:** a restored cluster keeps its backup's line, so that restores add no margins up. Once a cluster has a backup, `leasegrid_clock` leaps only for a restore.
  An archive reads no date any more. It proves a bound, or asks for `--highest-token`; `stop` and a restore elsewhere first leave a file that ends the proof.
- **Cost:** a backup that is taken just after a restore has only the margin that has grown since, as a second restore of one backup always had.
  `test_a_restore_in_place_leaps_and_keeps_the_fate_of_transactions` wants an hour's leap, so it now takes a cluster that was never restored.
- **Not done:** the same refusal for `leasegrid restore`. [No such restore has a proof](tokens_fall_when_dates_are_behind.md), so every program that runs it as 0.3.0 documents would fail.
  One line for all backups of 0.2.0 and before, counted from 2026, would order those among themselves, but put them months above the same cluster's later backups.
- **Tests:** `tests/faults/fixed/tokens_fall_after_a_later_backups_restore.py`, and `test_a_restore_asks_for_the_highest_token_unless_the_archive_bounds_it`.

## The same again, in a restored cluster on old disks

- **Showed:** a new cluster was restored from an archive, put back on its disks from before, and restored again. It issued the same tokens a second time.
- **Cause:** a cluster's own file in `successors/` was taken to mean that it still knew its tokens.
- **Fix:** that file names the time that it leapt to. A cluster whose clock is before it must be given `--highest-token`.
- **Test:** `test_a_cluster_on_disks_from_before_a_restore_does_not_repeat_its_tokens`.
