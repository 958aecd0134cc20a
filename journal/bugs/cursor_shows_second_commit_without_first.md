# A cursor showed a commit without an earlier one

- **Found by** a model that tested wrong clocks.
- **Showed:** a READ COMMITTED cursor on a node with a fast clock showed a client's second update, and not its first. Both followed the `DECLARE`.
- **Cause:** a tablet heard of the snapshot only when a `FETCH` came to it, and until then committed below it.
- **Fix:** a statement that leaves rows unread tells its tablets the time before it answers, and has the map's ceiling pass it (`Gateway::seal_snapshot`).
- **Cost:** one more round for such a cursor or portal, and at most about one change of the map a second.
- **Left:** commits that overlap a running statement, as in [later_commit_seen_first.md](later_commit_seen_first.md).
- **Test:** `tests/faults/fixed/cursor_shows_second_commit_without_first.py`.
