# A late copy of a load brought back removed rows

- **Found by** a model that read the storage code.
- **Showed:** only in a simulated cluster: a row that was loaded and then removed came back.
- **Cause:** a copy of `Adopt` was known by its segments being in the manifest, and compaction replaces those.
- **Fix:** a tablet remembers the segments that it was offered in its epoch. A copy for an older epoch is refused anyway.
- **Cost:** one id in memory for each loaded segment.
- **Test:** `a_late_copy_of_a_load_brings_back_no_row_after_a_compaction` in `crates/tablet/tests/owner/log_size.rs`.
