# whole_range_ignores_declined_acquire

**Found by** a model that tested loads and leases.

**Showed.** An `UPDATE` of two million rows, sent behind a try that gave NULL, overwrote the holder's row. On a small table it fails with `55L01`.

**Cause.** Only the rows of its sample passed `check_write`.

**Fix.** Once it holds its range, it looks for a row among the declined keys, and passes that to `check_write`. Leaving such a statement to the general path was tried first: it had not reached that row after 45 s.

**Cost.** None.

**Test.** `tests/faults/fixed/whole_range_ignores_declined_acquire.py`.
