# A restarted drain before `finalize` breaks a cursor (open)

- **Found by** a model that tested the latest fixes to backups.
- **Shows:** drains that wait for a cursor end once their nodes have been down for five seconds. With three such nodes stopped, it fails with `58000`.
- **Cause:** `forget_unreadable` settles an old copy on a store that is merely down, for good.
- **No fix was tried.**
- **Test:** `tests/faults/open/restarted_drain_before_finalize_breaks_cursor.py`.
