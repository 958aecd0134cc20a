# A locking read beside an acquire was stale

- **Found by** a model that tested locking reads.
- **Showed:** a statement returned a token with the balance from before the last holder's write.
- **Cause:** locked scans were left out of the check against grants. But a key share keeps no row, and no lock keeps a row that it skipped or did not find.
- **Fix:** they are checked like any other scan, and so are locked lookups by key.
- **Cost:** such a statement takes a snapshot.
- **Test:** `tests/faults/fixed/locking_read_beside_acquire_is_stale.py`, and `cursors_and_leases.story`.
