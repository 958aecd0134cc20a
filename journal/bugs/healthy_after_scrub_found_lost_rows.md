# `status` was healthy straight after a `scrub` that found lost rows

- **Found by** a model that tested the operator's tools.
- **Showed:** three shards of a segment had rotted, and their stores' packets to the owner were lost for a second.
- **Cause:** a store only queued its news for the owners. And `status` goes by their last reports, which are up to 250 ms old.
- **Fix:** a store's scrub is done only once every owner has answered. If there was damage, the command then waits for a new report from each.
- **Cost:** `scrub` names a store as unchecked after a minute if a live owner cannot be told.
- **Test:** `tests/faults/fixed/healthy_after_scrub_found_lost_rows.py`.
