# Garbled frames hid a `REVOKE` from `accept-loss`

- **Found by** a model that read how a lost catalog is rebuilt.
- **Showed:** three disks were lost, and the other three had a garbled frame in `copies/catalog`. `accept-loss` named no change, and a revoked right was back.
- **Cause:** a read of that file, or of `copies/changes`, stops at damage and says nothing. So a node vouched that an older catalog was the latest.
- **Fix:** a node with bytes that it cannot read in either file counts as one that has lost its notes. With six such or lost nodes, all rights are taken away, as before.
- **Cost:** an append that a crash cut short counts too, until that node next writes its copy.
- **Test:** `tests/faults/fixed/garbled_notes_hide_revoke.py`, with survivors that restart and with survivors that keep running.
