# Segments stayed on few machines

- **Found by** a model that tested storage.
- **How it showed.** A cluster grew from four machines to eight, and `status` dropped its warning. The loss of two
  machines then made a table unreadable.
- **Cause.** Repair moved shards only off nodes that were away, and `status` looked only at tablets' groups.
- **Fix.** An owner moves a shard whenever another machine holds at least two fewer of its segment, so the moves end.
  That covers data that was crowded before. Owners report their most crowded segment, and the note in `status` stays
  until it is spread.
- **Cost.** After growth or an outage, shards are copied in the background, by two tablets of a node at a time, in turns
  with compaction.
- **Test.** `crates/rows/tests/rows/machines.rs`, and `health_says_where_segments_lie_and_not_only_groups` in
  `crates/control/tests/plane/removal.rs`.
