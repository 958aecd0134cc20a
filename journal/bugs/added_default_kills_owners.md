# A long added default aborted each owner

- **Found by** a model that tested storage.
- **Showed:** after `ADD COLUMN` with a default of 4,000 bytes, a compaction aborted the owner and then each successor.
- **Cause:** the default was spelled out for a whole file at once, which passed the 2 GiB of an Arrow column.
- **Fix:** files and recent rows are read as a `Layer`, which lacks the added columns. Merges and scans spell those out 4 MiB at a time.
- **Cost:** not measured.
- **Test:** `crates/rows/tests/rows/defaults.rs`.
