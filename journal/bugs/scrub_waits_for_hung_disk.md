# `scrub` waited for ever on a hung disk

- **Found by** a model that read the code.
- **Showed:** it went on printing that one node was still at work.
- **Cause:** such a node is live, and answers with the same progress each time.
- **Fix:** it names a node that is `stalled`, or that has finished no file for a minute, and exits with 1.
- **Cost:** none.
- **Test:** `tests/faults/fixed/scrub_waits_for_hung_disk.py`.
