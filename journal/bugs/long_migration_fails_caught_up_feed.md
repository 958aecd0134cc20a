# A long migration failed a feed that was caught up

- **Found by** a model that tested change feeds.
- **Showed:** `72000` at its commit.
- **Cause:** copied rows aged from when they were saved ahead.
- **Fix:** they are kept until the commit, which adds their age to the limit. A new limit, or a start or stop of archiving, takes that extra time away.
- **Cost:** the table keeps its changes for that much longer, until a later `ALTER TABLE`.
- **Test:** `tests/faults/fixed/long_migration_fails_caught_up_feed.py`.
