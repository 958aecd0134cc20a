# An empty locking read showed half of a transaction

- **Found by** a model that tested the fix in [locking_read_shows_half_after_takeover](locking_read_shows_half_after_takeover.md).
- **Showed:** a block that had lost a lease saw that row as it was, and then the absence of a row that its next writer had deleted.
- **Cause:** leases were confirmed only if a grant had brought a newer row. A search that finds nothing has no grant, and an empty `RETURNING` was left out.
- **Fix:** at READ COMMITTED they are confirmed after every search whose rows are leased and returned, and after a `LOCK TABLE` that follows other leases.
- **What remains:** a plain read under a later `lease_acquire` is not checked so. The commit fails.
- **Cost:** a round trip for each such statement but a block's first.
- **Test:** `tests/faults/fixed/empty_locking_read_shows_half_after_takeover.py`.
