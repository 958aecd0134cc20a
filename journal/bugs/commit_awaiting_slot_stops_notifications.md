# A commit that waited for a slot held up all notifications

- **Found by** a model that tested transactions.
- **Showed:** others' notifications and a first `LISTEN` waited up to 30 s, past their timeout.
- **Cause:** it had announced before it waited, and nothing could end those waits.
- **Fix:** it announces last, and all its waits are watched.
- **Cost:** none for a plain commit.
- **Test:** `tests/faults/fixed/commit_awaiting_slot_stops_notifications.py`.
