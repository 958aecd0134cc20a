# A merge left a table lock in halves

- **Found by** a model that checked a record of changes under faults.
- **Showed:** `ALTER TABLE .. TYPE` once failed with `55000`, "a write needs an exclusive lease".
- **Cause:** the lock asks all tablets at once. If two merged just then, the heir granted each request its half, and a new layout needs one lease on the whole tablet.
- **Fix:** the lock then asks again.
- **Also,** known only from reading: a late copy of the lock's wait could turn its grant back into a place in line, which others may pass. It now leaves a grant alone.
  A late copy of the request that gives up a partial grant still could.
- **Cost:** none.
- **Test:** `crates/tablet/tests/owner/table_locks.rs`. Neither was repeated on real processes.
