# tokens_fall_on_reverted_disks

**Found by** a model that tested the fixes to backups.

**How it showed.** All disks went back to an old image, and the newest backup was restored on top. New tokens were below those issued after the backup.

**Cause.** As in [tokens_fall_on_failback](tokens_fall_on_failback.md): the same cluster id was taken as proof that the clock was past all old tokens.

**Fix.** Every restore leaps.

**Test.** `tests/faults/fixed/tokens_fall_on_reverted_disks.py`.
