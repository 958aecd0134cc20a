# A busy cluster might never get a backup

- **Found by** a model that reviewed the known limits.
- **How it showed.** A backup failed after any change to a table or role, after five lost snapshots, and when its node
  died. It waited for ever on a frozen node.
- **Cause.** It compared all definitions at its end, and had one connection with no time limit.
- **Fix.** The definitions are those of the snapshot, so only a change to a table that is still unread matters. It then
  starts again with that table, up to 100 times. It leaves a dead or silent node for another of the same cluster.
- **Cost.** Each try starts from the beginning, so a cluster that loses snapshots faster than it can be read still gets
  no backup.
- **Test.** `test_changes_during_a_backup_neither_fail_nor_tear_it` and `test_a_backup_outlives_its_node` in
  `tests/clients/test_restore.py`.
