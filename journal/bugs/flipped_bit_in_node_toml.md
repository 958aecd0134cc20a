# A flipped bit in `node.toml` kept a node down

- **Found by** a model that tested storage.
- **How it showed.** The node exited with "holds data of a cluster with other secrets".
- **Cause.** The file had no checksum, so only damage that broke its syntax counted as damage.
- **Fix.** It has one, which an older file gains at its next start. A bad sector counts as damage too.
- **Cost.** None.
- **Test.** `no_flipped_bit_passes_for_another_identity_or_version` in `crates/leasegrid/src/node/directory.rs`.
