# index_build_never_advances

**Found by** a model that tested the core.

**How it showed.** `CREATE INDEX` on a table with a row of 10 MB, over links of 100 Mbit/s, read that row again and again and never ended.

**Cause.** A round of the build stopped after half a second, even if its first page had taken that long to come and was still unused.

**Fix.** Each round uses at least one page.

**Test.** `tests/faults/fixed/index_build_never_advances.py`.
