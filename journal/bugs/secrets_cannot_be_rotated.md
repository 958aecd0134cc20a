# The cluster's key could not be replaced

- **Found by** a model that tested the system.
- **How it showed.** With a new `cluster.pem`, every node exited: "holds data of a cluster with other secrets".
- **Cause.** A directory was tied to that file's digest.
- **Fix.** The check is gone. The cluster's id keeps foreign disks out. See [replacing secrets](../replacing-secrets.md).
- **Test.** `tests/faults/fixed/secrets_cannot_be_rotated.py`.
