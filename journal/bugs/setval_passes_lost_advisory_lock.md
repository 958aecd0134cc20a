# `setval` was saved after its advisory lock had passed on

- **Found by** a model that tested advisory locks.
- **Showed:** after its node was suspended, the old holder set a sequence back, and values came twice.
- **Cause:** `setval` commits apart from its transaction, in a session that had no locks.
- **Fix:** `commit_beside` names the locks in that commit. `nextval` gives out values only once it has confirmed them, since the next holder
  may reserve a block with `setval`.
- **Cost:** under an advisory lock, each request for values takes one round more.
- **Test:** `tests/faults/fixed/setval_passes_lost_advisory_lock.py`.
