# SIGHUP ended a node for good

- **Found by** a model that tested the system.
- **How it showed.** The node died with no word in its log. systemd counts that death as clean, so `Restart=on-failure` would leave it down.
- **Cause.** The signal had no handler.
- **Fix.** SIGHUP reloads the secrets. The unit has `Restart=always`, which also covers a stray SIGINT or SIGTERM. No real systemd was run. See [replacing secrets](../replacing-secrets.md).
- **Test.** `tests/faults/fixed/sighup_ends_a_node_for_good.py`.
