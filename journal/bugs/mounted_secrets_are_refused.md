# Mounted secrets were refused

- **Found by** a model that tested the system.
- **How it showed.** With root's files at mode 440, as Kubernetes and systemd mount them, the node exited and advised an impossible chmod.
- **Cause.** Any right for the group was refused.
- **Fix.** Root's files may be read by their group, as in PostgreSQL. See [replacing secrets](../replacing-secrets.md).
- **Test.** `tests/faults/fixed/mounted_secrets_are_refused.py`.
