# A node that had only waited no longer started on its old program

- **Found by** a model that tested upgrades.
- **Showed.** After one start beside 0.3.0, that program refused the directory for its "other secrets".
- **Cause.** Each start rewrote `node.toml` with a fingerprint that is computed differently since 0.4.0.
- **Fix.** The file keeps its first fingerprint, which only those old programs check. One without a checksum still gains that, which they ignore.
  Leaving it out too failed `unwritable_identity_stops_node`.
- **Cost.** The log no longer notes that the secrets may have changed.
- **Test.** `tests/faults/long/waiting_node_cannot_go_back.py`, and a quick one in `crates/leasegrid/src/node/directory.rs`.
