# A long join starved between faults

- **Found by** a model that restarted one node after another under queries.
- **Showed:** a join that took longer than the time between two restarts failed with `58000`.
- **Cause:** each try spread over all nodes, so each met the next fault. An owner's death could also cost it its snapshot.
- **Fix:** once running workers have been lost three times, a try runs on the gateway's node, whose own death ends the
  session anyway. Files are fetched, or rebuilt, from the other nodes. The snapshot is [kept](backup_loses_its_snapshot.md).
- **Cost:** such a query has one node's cores, memory and disk. Tries on the other nodes [race it](../queries-outlast-workers.md).
- **Test:** `tests/faults/fixed/join_finishes_between_restarts.py`, and `tests/faults/long/joins_starve_between_faults.py`.
