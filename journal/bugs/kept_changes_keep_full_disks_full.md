# An emptied table kept full disks full

- **Found by** a model that tested the operator's tools.
- **Showed:** on nearly full disks, `TRUNCATE` of a published table freed nothing, so other tables' inserts failed with `53100` until its changes expired.
- **Cause:** a tablet gave up its changes only when its own flush failed, and an idle or retired one never flushes.
- **Fix:** an owner with stored changes asks every 5 s whether six stores have room. If so many say no that they cannot, its tablets that keep most give theirs up
  (`crates/tablet/src/owner/room.rs`). Silence counts as room, and a tablet keeps changes of under 256 KiB.
- **Cost:** six small requests every 5 s from such an owner. On full disks, a reader that lags can now lose its place in a table that nobody writes.
- **Test:** `tests/faults/fixed/kept_changes_keep_full_disks_full.py`.
