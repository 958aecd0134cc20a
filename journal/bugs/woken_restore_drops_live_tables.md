# A woken restore dropped another's tables

- **Found by** a model that tested the operator's tools.
- **Showed:** a restore was paused, its tables were dropped, and a second restore ended. The first then failed on a duplicate key, and dropped the live tables.
- **Cause:** it knew its tables only by name, and all runs of a backup shared their interim owner.
- **Fix:** each run has an owner of its own, and drops those of earlier runs. It loads, finishes and drops only tables that this owner still has.
  Likewise, a restore that lost the answer to its last commit dropped tables that were already in use. It now asks what became of that commit.
- **Cost:** one query for each `COPY`. A restore that fails after some of its tables were dropped leaves the rest.
- **Test:** `tests/faults/fixed/woken_restore_drops_live_tables.py`. `long/restore_waits_for_frozen_node.py` had come to freeze its node only at that commit, and now tries both moments.
