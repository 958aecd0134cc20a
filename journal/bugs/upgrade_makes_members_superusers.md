# An upgrade made members superusers

- **Found by** a model that tested upgrades.
- **Showed:** a member of a superuser's role ran `SET ROLE` and made a superuser, before `finalize`.
- **Cause:** `SET ROLE` needed no version, and took any membership, however old.
- **Fix:** it [waits for `finalize`](../skipped-releases.md), as functions do, and that refuses while such a membership exists. Restores name them. A cluster that has run 0.6.0 has given those powers already.
- **Cost:** none.
- **Test:** `tests/faults/long/upgrade_makes_members_superusers.py` and `tests/faults/fixed/skipped_release_changes_nothing_before_finalize.py`.
