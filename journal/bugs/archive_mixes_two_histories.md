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
