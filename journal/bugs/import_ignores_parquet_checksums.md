# import_ignores_parquet_checksums

**Found by** a model that tested imports.

**Showed.** A page with a flipped bit loaded, though it failed its own checksum.

**Cause.** The library checks pages only with its feature `crc`.

**Fix.** That is on. So is `brotli`, for want of which such files were refused.

**Cost.** None.

**Test.** `tests/faults/fixed/import_ignores_parquet_checksums.py`.
