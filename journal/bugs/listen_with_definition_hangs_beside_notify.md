# A commit that defined and listened hung beside one that notified

- **Found by** a model that tested transactions.
- **Showed:** all notifications and definitions hung, and no cancel ended it.
- **Cause:** the listener held the catalog and waited for the gate, in a session of its own. The notifier held the gate and waited for the catalog.
- **Fix:** a commit joins first and announces last, and all its waits are watched.
- **Cost:** none for a plain commit.
- **Test:** `tests/faults/fixed/listen_with_definition_hangs_beside_notify.py`.
