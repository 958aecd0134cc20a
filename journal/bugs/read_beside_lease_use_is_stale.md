# A read beside `lease_use` missed the earlier user's last write

- **Found by** a model that tested the fixes to leases and locks.
- **Showed:** `SELECT n, lease_use(..) FROM t` returned `n` from before the earlier user's last saved write, and the next `UPDATE` overwrote that write.
- **Cause:** the row is read before the select list is worked out, and only acquires had it checked afterwards.
- **Fix:** a takeover counts as a grant, so the statement fails with `40001` if what it shows or saves of the leased rows has changed.
- **Cost:** such a statement takes a snapshot, and reads the leased rows once more.
- **Test:** `lease_users.story`, and `tests/faults/fixed/read_beside_lease_use_is_stale.py`.
