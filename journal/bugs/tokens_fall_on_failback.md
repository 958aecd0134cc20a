# tokens_fall_on_failback

**Found by** a model that tested the fixes to backups.

**How it showed.** A's backup was restored into B, and later back into A. A's tokens were then an hour below B's.

**Cause.** The first fix for [tokens_fall_after_second_restore](tokens_fall_after_second_restore.md) made no leap in the backup's own cluster.

**Fix.** Every restore leaps again, by the margin that grows with the backup's age, which alone cures that bug. A test that asserted the missing leap now asserts the leap.

**Test.** `tests/faults/fixed/tokens_fall_on_failback.py`.
