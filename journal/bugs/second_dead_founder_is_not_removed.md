# Two dead founders could not be removed

- **Found by** a model that tested the fix for one dead founder.
- **Showed:** `remove` let the cluster start, but said that it had no such nodes, and both could join later.
- **Cause:** only a node that was still a voter counted as a founder, and they had been replaced by then.
- **Fix:** any configured peer that has never joined can be removed.
- **Test:** `tests/faults/fixed/second_dead_founder_is_not_removed.py`.
