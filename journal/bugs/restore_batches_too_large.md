# A restore's transactions did not fit in memory

- **Found by** a model that tested the operator's tools.
- **How it showed.** Narrow rows with four indexes failed to restore with `53200`, on the cluster that they came from.
- **Cause.** A batch was 4 MiB of text, however many rows and index entries that made, and was never tried again
  smaller.
- **Fix.** A batch has at most 16,384 rows, and is halved after `53200`. A single row that fails is tried again while
  the other connections wait.
- **Cost.** A table's first batch no longer takes the path of bulk loads.
- **Test.** `tests/faults/fixed/restore_batches_too_large.py`.
