# A restart made `status` healthy over known damage

- **Found by** a model that tested storage.
- **Showed.** Three shards of a segment were damaged, and `status` said so. After a restart it was healthy, though the table could not be read.
- **Cause.** A store kept what its scrubs had learnt only in memory. Likewise it forgot how far a pass had come, and told owners of damage by one message that might be lost.
- **Fix.** It notes damage on its disk before anyone hears of it, notes a pass's position every 2 s, and repeats its news until the owner answers.
  Notes are the names of empty files, which a full disk still takes.
- **Cost.** One sync every 2 s during a long scrub.
- **Tests.** `a_restart_does_not_forget_damage` and `a_scrub_gets_round_in_spite_of_restarts` in `crates/rows/tests/bad_disks.rs`, and
  `tests/faults/long/restart_forgets_damage.py`.
