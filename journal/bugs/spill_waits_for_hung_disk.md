# A query that spilled waited for a hung disk

- **Found by** a model that tested what [hung_disk_hangs_every_scan](hung_disk_hangs_every_scan.md) left.
- **Showed:** with one disk of eight hung, a `DISTINCT` that spills on every node gave no answer in 60 s.
- **Cause:** a worker wrote and read its spill on its own thread, with no time limit. Its node still answered, so the query was not started again without it.
- **Fix:** spills have threads of their own. Once the disk has finished nothing for 5 s, each query that spills there runs again without that node.
- **Cost:** two hand-offs between threads for each write of up to 2 MiB, and for each read. Not measured.
- **Later:** [sorts and gateways](sort_waits_for_hung_disk.md).
- **Test:** `tests/faults/fixed/spill_goes_round_hung_disk.py`, and `tests/faults/long/spill_waits_for_hung_disk.py`.
