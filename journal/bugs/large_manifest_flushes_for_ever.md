# A long list of segments flushed for ever

- **Found by** a model that tested storage.
- **Showed:** an idle cluster wrote 500 MiB a second.
- **Cause:** the list that ends a flush counted as growth of the log, so the next was due at once.
- **Fix:** it no longer counts.
- **Cost:** none.
- **Test:** `a_list_of_segments_that_is_longer_than_the_threshold_ends_its_flushes` in `crates/tablet/tests/owner/log_size.rs`.
