# Tokens fell after a second restore

- **Found by** a model that tested the operator's tools.
- **How it showed.** A backup was restored in place, the cluster restarted, and the same backup went into a new cluster.
  Its tokens were below the old one's.
- **Cause.** Every restore leapt to the same line, an hour past the backup's clock, so the first used up the margin of
  the second.
- **Fix.** The margin grows with the root of the backup's age, so a later restore leaps further than an earlier one. The age now
  comes from the node's date as well as the command's, so one wrong date at each end does no harm.
- **Cost.** Backups have version 3. A restore uses up more tokens: 19 days' worth for a backup that is a year old. It
  cannot know of leaps that *other* backups caused in clusters that are gone, nor the age if both dates at one end are
  wrong.
- **Test.** `tests/faults/fixed/tokens_fall_after_second_restore.py`, the tests in `crates/backup/src/tokens.rs`, and
  `test_a_restore_in_place_leaps_and_keeps_the_fate_of_transactions`.
