# A rebuild waited for a store that had hung or frozen

- **Symptom.** One node died and another's disk hung. Tablets rebuilt nothing for a minute at a time: 365 s in all on ten simulated nodes. A node that froze while it was drained held up its own rebuild for 20 s.
- **Cause.** The owner only asks a store to rebuild or send a shard, and that may wait long for its turn. So it waited for the store's own timeout, or for the connection to break.
- **Fix.** It gives up a source or target that is down by the map. It asks the target each second whether its disk has finished no write for 5 s, and then tries another. If there is none, it waits as before.
- **Later.** The source gives up too: `send_to_hung_store_keeps_its_turn.md`.
- **Test.** The last three in `crates/rows/tests/rows/placement.rs`.
