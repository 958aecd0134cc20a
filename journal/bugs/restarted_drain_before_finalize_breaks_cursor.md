# A restarted drain before `finalize` broke a cursor

- **Found by** a model that tested the latest fixes to backups.
- **Showed:** drains that waited for a cursor ended once their nodes had been down for five seconds. With three such nodes stopped, it failed with `58000`.
- **Cause:** `forget_unreadable` settled an old copy on a store that was merely down, for good. A new epoch also forgot where the old copies were.
- **Fix:** each report asks anew whether a store is gone, and one that is leaving counts as gone only once it is lost. Before `finalize`, a tablet with a long reader from an earlier epoch holds every leaving store.
- **Cost:** before `finalize`, a drain may wait for such a reader although it has none of its shards.
- **Test:** `tests/faults/long/restarted_drain_before_finalize_breaks_cursor.py`, which now mixes this release with 0.5.0, and `before_finalize_a_leaving_store_waits_..` in `crates/tablet/tests/owner/kept.rs`.
