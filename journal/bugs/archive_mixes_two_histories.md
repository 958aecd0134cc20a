# A restore mixed two histories of a cluster that was put back on old disks

- **Found by** a model that tested archives.
- **Showed:** all disks were put back by a minute, and the cluster went on with its archive. `verify` passed, but a restore had the
  new rows and 55 undone ones. With a longer step back, it lacked the new rows.
- **Cause:** a cluster's time goes back with its disks. Only a newly started `follow` lifted it past the archive's last round.
  A backup or a running `follow` did not, so old rounds were laid over a new backup. And nothing noticed a backup that had been undone,
  so new rounds were laid over that.
- **Fix:** every backup and every chain of rounds first passes the archive's latest time, of a round or a backup. The cluster records
  its backups as it does its rounds, and a chain goes on only if the archive has nothing later than that record.
- **Test:** `test_a_cluster_on_old_disks_does_not_mix_two_histories` in `tests/clients/test_archive.py`.

## The same again, by three other ways

- **Found by** a model that read that fix.
- **Showed:** a restore had undone rows if `follow` was restarted after a first new round that it could not publish, or if it had slept through a backup
  that was then undone. By the same reasoning, a second follower that lagged could walk from one history into the other.
- **Cause:** the cluster's record was one time, "the archive has nothing later". Any new round raised it, and it then covered the undone history too.
- **Fix:** the record is the set of exact times that this history has given to the archive since its last confirmed round. A round may only go on from one of them.
  Each round repeats that set, and a restore lays changes over a backup only if the round that passes it names it. Otherwise it starts from the backup before.
- **Not chosen:** recording the chain's start beside that time cures only the first way.
- **Tests:** `test_a_round_that_fails_on_old_disks_does_not_join_two_histories`, `test_a_follower_that_slept_lays_no_changes_over_a_backup_that_was_undone`
  and `test_two_followers_keep_one_chain`.
