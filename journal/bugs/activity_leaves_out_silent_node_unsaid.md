# Views of all nodes left one out unsaid

- **Found by** a model that tested the system views.
- **Showed:** `pg_stat_activity` and `pg_stat_statements` lacked a stalled node. `DROP DATABASE` looks for sessions in the same way.
- **Cause:** timeouts were dropped, and nodes that are down were skipped.
- **Fix:** each missing node brings a warning, as in the views of locks. An error would make them useless in an outage. `DROP DATABASE`
  fails with `58000` while a node is silent and not yet down.
- **Cost:** none.
- **Test:** `tests/faults/fixed/activity_leaves_out_silent_node_unsaid.py` and `drop_database_overlooks_silent_node.py`.
