# Failed flushes filled the disks

- **Found by** a model that tested storage.
- **Showed:** an idle cluster with nearly full disks filled the rest, and then refused reads and `DROP TABLE`.
- **Cause:** each try at a flush, four a second, logged a checkpoint that only a success could trim.
- **Fix:** a failed flush leaves its checkpoint to the next try.
- **Cost:** none.
- **Test:** `flushes_that_fail_do_not_lengthen_the_log` in `crates/tablet/tests/owner/log_size.rs`.
