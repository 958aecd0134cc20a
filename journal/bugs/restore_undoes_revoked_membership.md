# A restore gave back rights that had been taken away

- **Found by** a model that tested backups and archives.
- **Showed:** a role was in a group again after `restore`. So it went with `CREATEDB`, settings, and grants and default privileges on the first
  database and `public`. An archive restore granted on `public` again too.
- **Cause:** only `CREATE ROLE` was skipped for a role that exists. An archive took a schema that looked new for one that nobody had changed.
- **Fix:** `Rights` sorts the statements by reading them, so old backups gain too. In the backup's own cluster, nothing that exists gains a right. In
  another, an existing role only joins groups that the restore makes, and the administrator, first database and `public` take the backup's state if
  they are unchanged. What is left out is printed. An archive replaces those in its own cluster only if that one's catalog is older than the backup's.
- **Cost:** a role that was made ahead of a restore no longer gets `CREATEDB` or settings from it. Another cluster whose `public` has been changed
  back to how it began still counts as unchanged.
- **Test:** `tests/faults/fixed/restore_undoes_revoked_membership.py`, `test_a_restore_gives_back_no_right..` in `tests/clients/test_restore.py`, and
  `test_a_restore_does_not_grant_on_public_again` in `tests/clients/test_archive.py`.
