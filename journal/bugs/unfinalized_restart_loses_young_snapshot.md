# A rolling restart before `finalize` lost young snapshots

- **Found by** a model that tested upgrades.
- **Showed:** one-second `REPEATABLE READ` blocks failed with `72000`.
- **Cause:** under version 5, a gateway pinned a snapshot by a notice that a moving tablet dropped.
- **Fix:** no node writes version 5 any more. From version 6 on, a tablet asks the gateways before it moves.
- **Cost:** none.
- **Test:** `tests/faults/long/unfinalized_restart_loses_young_snapshot.py`.
