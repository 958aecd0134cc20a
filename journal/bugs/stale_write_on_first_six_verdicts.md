# A stale write came back from a spare, with four old disks

- **Found by** a model that reviewed commits in one round. No release had it.
- **Showed:** a spare that had missed token 34 took a write with 33, which the others refused. After a power cut, four of those came back on disks
  from before 34. All eight nodes were up, and recovery kept the write.
- **Cause:** recovery asked whether the record was stale, and went by the first six answers. The four old disks and the two spares made six.
- **Fix:** it hears from every store that it sealed, unless one has gone down since.
- **Cost:** a recovery that finds a doubtful record waits for its slowest store.
- **Test:** `crates/log/tests/old_disks.rs`. The simulator's log alone now sends stale writes with up to five bad stores, instead of two.
