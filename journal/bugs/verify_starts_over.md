# `verify` and `prune` read everything through one machine, and started over after a failure

- **Found by** a study of what the code assumes: 40 TB take nine hours at 10 Gbit/s.
- **Cause:** the command read each file itself, and kept its place only in memory.
- **Fix:** it checks in batches, which `--on-nodes` shares among a cluster, and notes each sound batch in the archive.
- **Test:** `tests/faults/fixed/verify_starts_over.py`.
