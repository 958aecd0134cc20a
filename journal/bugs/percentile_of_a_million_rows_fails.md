# A median of a million numbers ran out of memory

- **Showed:** `53200` in 64 MiB, for 8 MB of values.
- **Cause:** each value was a boxed row, charged at over 120 bytes.
- **Fix:** numbers and times are held as plain arrays, and selected without a sort. A group that is still too large is sorted on disk.
- **Test:** `percentile_of_a_million_rows_fails.py`.
