# `accept-loss` ended archiving

- **Found by** a model that tested backups and archives.
- **Showed:** after a lost catalog was rebuilt, `follow` exited as if it had been stopped.
- **Cause:** spare copies lack the row that says there is an archive, and its absence meant a stop.
- **Fix:** if the catalog was rebuilt after the last round, and the archive has no note of a stop, `follow` begins a new chain and takes a backup. It
  now asks for a round before each such start, so it also hears of a stop while its chain is broken. Each minute it learns the cluster's nodes anew.
- **Cost:** a `follow` that is not running at the time must be started by hand, and `status` shows no lag until then.
- **Test:** `tests/faults/fixed/accept_loss_ends_archiving.py`.
