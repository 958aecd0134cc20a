# A release, revocation or `lease_use` failed, and took effect

- **Found by** a model that tested the log.
- **Showed:** three stores paused. The calls failed with `58000`, which says that nothing was saved, and were saved when the stores resumed.
- **Cause:** requests had begun to fail at a tablet that is out of service, and these three travelled as reads.
- **Fix:** once a copy may have run they fail with `40003`, unless the table has been dropped.
- **Cost:** none.
- **Test:** `lease_calls_that_may_yet_be_saved_say_so` in `tablet/tests/owner/outages.rs`, and `failed_lease_call_takes_effect.py`.
