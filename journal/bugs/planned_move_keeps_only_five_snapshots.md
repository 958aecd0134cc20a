# A planned move kept only five snapshots

- **Found by** a model that tested backups and long readers.
- **Showed:** of eight kept snapshots, the last three failed with `72000` after SIGTERM of their tablet's owner.
- **Cause:** a flush freezes four and leaves the rest to later rounds, but the move came straight after it, and carries only 2 MiB.
- **Fix:** before a move, split or merge, the owner freezes every kept snapshot that the log has lost. A flush now freezes them all: see [many_kept_snapshots_are_lost_to_writes](many_kept_snapshots_are_lost_to_writes.md).
- **Cost:** such a change waits for up to 64 small flushes, and so do writers once they have added 2 MiB.
- **Test:** `tests/faults/fixed/planned_move_keeps_only_five_snapshots.py`.
