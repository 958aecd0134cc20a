# A sort, or a gateway's spill, waited for a hung disk

- **Cause:** DataFusion's sort wrote its runs on the query's own thread, where nothing timed them. And only workers watched their disk.
- **Fix:** the sort gets its files from the spill disk, which has threads of its own. A query that must spill at a gateway whose disk hangs fails with `58030` after 5 s.
  Sorts now also leave the disk's reserve alone, as other spills do.
- **Cost:** a copy, and two hand-offs between threads, for each 128 KiB written. Not measured.
- **Test:** `tests/faults/long/sort_waits_for_hung_disk.py`.
