# A read showed a deleted row, when a flush had overtaken its fetch

- **Found by** the simulator's `feed` checker, in one of about 50,000 seeds: 3022339 on `db6cffb1`. The feed was right, and the table's read was wrong. 0.5.0 has the same code.
- **How it showed.** A row was deleted, and then a load was adopted with keys on both sides of it. A read fetched segments, and the deletion was flushed meanwhile. That one read had the row.
  After a load that replaces rows, an update could be missed in the same way, so a writer could have built on the older version. We did not see that.
- **Cause.** A flushed version in memory gives way to the segments if a load may have followed it. "Flushed" was judged by the tablet's present state, though the segments had been fetched from an earlier one.
- **Fix.** It is judged by the earlier of the two. No load can have followed a version that was unflushed at the fetch, since any load spoils that fetch.
- **Test.** `a_deletion_that_is_flushed_during_a_fetch_holds_though_a_load_has_keys_around_it`, in `crates/rows/tests/rows/loads.rs`.
