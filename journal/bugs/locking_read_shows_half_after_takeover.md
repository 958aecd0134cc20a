# A locking read shows half of a transaction after a takeover (open)

- **Found by** a model that tested locks.
- **Shows:** in a READ COMMITTED block, `FOR SHARE` gives an old first balance and a new second one, if the first one's owner dies while it waits.
- **Cause:** `lock_checked` in `crates/txn/src/lock.rs` confirms its earlier leases only at SERIALIZABLE. No fix has been tried.
- **Test:** `tests/faults/open/locking_read_shows_half_after_takeover.py`.
