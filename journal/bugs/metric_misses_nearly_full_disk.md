# `disk_trouble` missed a disk that was too full for segments

- **Found by** a model that read the code.
- **Showed:** `status` said "its disk is too full for new rows", and the metric stayed 0, so no alert fired.
- **Cause:** the metric asked only the log's store, which writes into space that it has set aside.
- **Fix:** it also asks what `status` does.
- **Cost:** none.
- **Test:** `tests/faults/fixed/metric_misses_nearly_full_disk.py`.
