# Upgraded nodes saved definitions that older ones could not use

- **Found by** a model that tested upgrades.
- **Showed:** writes and views failed through 0.5.0, and everywhere after going back.
- **Cause:** new functions, system tables and syntax asked for no version.
- **Fix:** a function or system table that [the last release lacks](../skipped-releases.md) is refused until `finalize`. New syntax still needs a check of its own.
- **Cost:** none.
- **Test:** `tests/faults/long/definition_before_finalize_fails_on_old_nodes.py`, with 0.6.0 as the older release.
