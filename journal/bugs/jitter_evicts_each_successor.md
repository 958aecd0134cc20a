# Under jitter, each successor lost the tablet while it read the log

- **Found by** a model that tested bad links.
- **Showed:** with 60 ms of jitter, a tablet with 1 MB of log had five owners, and had not opened after a minute.
- **Cause:** only a whole page of 256 KiB counted as progress, and jitter keeps bulk at its lowest rate.
- **Fix:** 4 KiB from a store that has yet to answer counts too.
- **Cost:** other traffic on that store's commit lane can put an eviction off. The owner then does reach it, so another would fare no better.
- **Test:** `tests/faults/fixed/jitter_evicts_each_successor.py`.
