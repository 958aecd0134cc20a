# A child accepts a parent that was replaced since its snapshot (open)

- **Found by** a model that compared conflicts at REPEATABLE READ with PostgreSQL 18.
- **Shows:** a child commits where PostgreSQL gives `40001`, if its parent was deleted and inserted again, or another of the parent's keys has changed. It is no orphan.
- **Cause:** `share_visible_parents` asks only if the key is in the snapshot and in the latest rows, and not if those are one row.
- **Not tried:** asking the owners, by `KeyWrites`.
- **Test:** `tests/faults/open/child_accepts_parent_replaced_since_snapshot.py`.
