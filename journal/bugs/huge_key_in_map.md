# A huge key entered the map

- **Found by** a model that tested limits and rights.
- **Showed:** lookups of a key of 3 MB split a tablet at that key, which every node then held.
- **Cause:** any key that was asked for could be sampled as a cut.
- **Fix:** keys over 4 KiB are not sampled. A transaction can still lease such a key.
- **Cost:** none.
- **Test:** `a_key_that_no_row_could_have_is_never_a_cut` in `crates/tablet/src/load.rs`.
