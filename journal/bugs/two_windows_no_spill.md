# Two windows failed instead of spilling

- **Found by** a model that tested large queries.
- **Showed:** two window functions with different partitions failed with `53200`, though no partition had over 20 rows.
- **Cause:** the sorts beneath took all of the query's memory before they spilled, and left none for the batch that a window holds.
- **Fix:** a window is assured of 8 MiB, as a sort is.
- **Cost:** a query may pass its share by that much for each window and worker.
- **Test:** `tests/faults/fixed/two_windows_no_spill.py`.
