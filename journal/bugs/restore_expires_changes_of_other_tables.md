# A restore expired the changes of other tables

- **Found by** a model that tested change feeds.
- **Showed:** after a drill from another cluster's archive, a feed failed with `72000`, and `pg_xact_status` forgot a young id.
- **Cause:** ages were differences of the clock, which had leapt by 30 days.
- **Fix:** a leap of over two minutes is noted in the map before any clock makes it, and ages leave out what was skipped. That covers changes, earlier shapes, `source.ts_ms`, the fates of ids and maintenance, and the leap of `accept-loss`. The leader makes a noted leap itself if its command has died.
- **Cost:** a long leap needs a leader. The map of version 5 has a timeline at its end, so this needs `finalize`.
- **Test:** `tests/faults/fixed/restore_expires_changes_of_other_tables.py` and `restore_in_place_expires_changes.py`.
