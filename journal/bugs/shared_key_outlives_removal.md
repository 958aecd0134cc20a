# A removed machine could come back under another id

- **Found by** a model that checked the manual against its promises.
- **Showed:** after a plain `init`, the removed node 7 joined as node 8. The Kubernetes steps gave that key to every pod.
- **Cause:** one key was good for every id. Its holder cannot be told from a new node, or from a member with a new disk.
- **Fix:** such a key now serves only over loopback, where no machine can leave. A node refuses to start or reload with it at another address, and so does the other end of a connection.
  Each pod gets its own secrets on its volume, since a Secret reaches every machine whole. A key that 0.4.0 made goes on working, or an upgrade would stop the cluster, and `remove` says to replace it.
- **Cost:** nodes on several machines need `init --ids`, and a pod with a new volume needs its secrets again.
- **Test:** `tests/faults/fixed/shared_key_outlives_removal.py`, and `long/kubernetes_manifest_runs.py`. The first script's steps, all on loopback, are those of adding a node, so after the removal it now joins from another address.
- **What remains:** those first steps, in `tests/faults/open/shared_key_outlives_removal_on_loopback.py`, and keys of 0.4.0. A new node and the removed one have the same files and send the same bytes, so no rule admits only one.
  Refusing all new ids after a removal would stop the documented way of adding a node, and the key's holder could still greet as any member. Only new keys end it, and `remove` says so.
