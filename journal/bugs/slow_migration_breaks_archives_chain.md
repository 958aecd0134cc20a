# A slow migration broke the archive's chain

- **Found by** a model that tested archives.
- **Showed:** after an index's build of over `--keep-minutes`, no moment could be restored until the next backup.
- **Cause:** new storage is archived from its first write on, but only once it is committed, and its changes aged meanwhile.
- **Fix:** it keeps them until the commit, and then for the usual time from there. Neither a later change of the table nor a restart of `follow` shortens that. The round that archives it does.
- **Cost:** a change of definition reads the first change of each of its table's storages.
- **Test:** `tests/faults/fixed/slow_migration_breaks_archives_chain.py`.
