# Nodes beyond `leasegrid.workers` sent their pages unfiltered

- **Found by** reading, for the main job's 64 workers on 200 nodes.
- **Cause:** only nodes with workers had sites, so two thirds of the files were read across the network before any filter.
- **Fix:** such nodes get [scanners](../scans-by-tablets.md#one-message-for-each-owner-and-scanners).
- **Test:** `tests/faults/fixed/nodes_beyond_the_workers_send_their_pages.py`.
