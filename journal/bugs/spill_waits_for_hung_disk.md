# A query that spills waits for a hung disk (open)

- **Found by** a model that tested what [hung_disk_hangs_every_scan](hung_disk_hangs_every_scan.md) left.
- **Shows:** with one disk of eight hung, a `DISTINCT` that spills on every node gave no answer in 60 s, and `status` said healthy. With shorter keys it does not spill, and answers.
- **Cause,** by reading: a worker writes and reads its spill on its own thread, with no time limit. Its node still answers, so the query is not started again without it.
  `status` counts only stalled reads of segments.
- **No fix was tried.** Spills, and those of DataFusion's sort, would need threads of their own, and a retry that leaves that node out.
- **Test:** `tests/faults/open/spill_waits_for_hung_disk.py`.
