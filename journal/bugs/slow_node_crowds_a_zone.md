# Setting a node aside cost safety

- **Showed:** eight nodes stood 3+3+2, and one of the two was `slow`. New segments put three shards in another zone, and could not be read once that was lost. Logs and voters could crowd alike.
  With one of seven nodes `stalled`, draining or removing a sound one stopped all writes.
- **Cause:** placement ranked a node's state above its zone. And a stalled node counted as one of the six that a write needs.
- **Fix:** a slow node is chosen before a zone gets too many. Only nodes that can save count towards six.
- **Tests:** `crates/control/tests/plane/slowness.rs` and `zones.rs`, and `crates/rows/tests/rows/placement.rs`.
