# A REPEATABLE READ block saw a later commit after a takeover

- **Found by** a model that tested wrong clocks.
- **Showed:** the block's node had a fast clock, and the table's owner died. Its successor had owned nothing before.
- **Cause:** only owners heard of the snapshot, and saved nothing of it. So the successor committed below it.
- **Fix:** a snapshot of all tables raises the ceiling that the map keeps for scans, which every successor passes.
- **Cost:** about one change of the map a second while such snapshots are taken. The one that asks waits for it, for 100 ms and four round trips at most.
- **Left:** a snapshot whose node cannot reach the leader, while others can.
- **Test:** `tests/faults/fixed/snapshot_shows_later_commit_after_takeover.py`.
