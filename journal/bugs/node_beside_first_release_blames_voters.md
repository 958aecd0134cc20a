# Beside 0.1.0, a node blamed the voters

- **Found by** a model that tested upgrades.
- **Showed.** `status` advised emptying every node, and did not mention a release.
- **Cause.** The greeting of 0.1.0 has no cluster id, so it failed to parse before its version was looked at.
- **Fix.** The version comes first.
- **Cost.** None.
- **Test.** `tests/faults/long/node_beside_first_release_blames_voters.py`, and a quick one in `crates/mux/src/frame.rs`.
