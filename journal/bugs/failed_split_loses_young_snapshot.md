# A failed split lost a young snapshot

- **Found by** a model that tested snapshots under faults.
- **Showed:** a `REPEATABLE READ` block failed with `72000` after the disks had stalled for 4 s.
- **Cause:** a split that gives up ends as a move does, but only moves and merges first asked the gateways for snapshots.
- **Fix:** every change asks, if a flush may have passed a young one.
- **Cost:** a round of messages before such a split, while the tablet still serves.
- **Test:** `tests/faults/fixed/failed_split_loses_young_snapshot.py`.
