# import_wraps_int96_timestamps

**Found by** a model that tested imports.

**Showed.** `9999-12-31` in an INT96 column was stored as a day in 1816.

**Cause.** The reader's default for INT96 is 64-bit nanoseconds, which wrap.

**Fix.** It is asked for microseconds, in lists too.

**Cost.** Digits past the microsecond are cut, and no longer rounded.

**Test.** `tests/faults/fixed/import_wraps_int96_timestamps.py`.
