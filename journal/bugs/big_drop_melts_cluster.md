# Dropping hundreds of tables at once stopped the cluster

- **Found by** a model that tested changes of definition.
- **Showed:** after one `DROP TABLE` of 650 tables, control stopped answering and every node's memory grew.
- **Cause:** each of 1,300 tablets asked all the others every 5 ms whether it might forget the commit. Once the first table had gone, each round also
  asked control for its map.
- **Fix:** [a hub](commit_grows_with_tablets_squared.md), so that each asks one.
- **Cost:** as there.
- **Test:** `tests/faults/long/big_drop_melts_cluster.py`, and `crates/tablet/tests/owner/crowds.rs`.
