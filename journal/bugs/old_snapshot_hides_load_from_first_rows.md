# An old snapshot's read hid a load from everyone's first rows

- **Found by** a model that tested storage against an exact model.
- **How it showed.** After a snapshot from before a load had read past 64 deleted keys, every short range read there lacked the load, also under a lease. Writing such a value back undid an acknowledged update.
- **Cause.** The old snapshot's fetch was used again to read the latest rows, which were then remembered as a head. A fetch recorded the tablet's last load, whether or not the state that it read had it.
- **Fix.** A fetch for a snapshot from before the last load suits no later snapshot.
- **Cost.** Such a read leaves no head behind.
- **Test.** `tests/faults/fixed/old_snapshot_hides_load_from_first_rows.py`, and `a_fetch_from_before_a_load_suits_no_later_snapshot` in `crates/rows/tests/rows/loads.rs`.
