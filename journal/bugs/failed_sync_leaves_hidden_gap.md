# A failed sync left a hidden gap in the journal

- **Found by** a model that tested control.
- **How it showed.** Six nodes on one thin pool exited on a failed write, and were restarted. `status` was healthy. After a reboot all six journals had a gap, and no log opened.
- **Cause.** A start read the journal through the page cache. That still had the failed frame, marked clean, so no sync wrote it, and later frames went after it. Control's journal was read in the same way, and was not even synced first.
- **Fix.** A start syncs each of these files, drops it from the cache, and reads it from the device (`disk::salvage`). The failed frame is then a torn tail.
- **Cost.** A restart reads its journals from the device.
- **Tests.** `a_start_builds_on_no_frame_that_only_the_cache_has` in `crates/shard/src/scan/tests.rs`, and `a_start_reads_only_what_the_device_has` in `crates/control/src/identity.rs`. They always show it; the first script did so in most runs.
