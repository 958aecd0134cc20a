# A fetch under an idle range lease failed needlessly

- **Found by** a model that tested cursors beside leases.
- **Showed:** `40001` from a `FETCH` two seconds after the acquire, though nobody had written.
- **Cause:** its check read the range without a snapshot, and such a page looks new once its tablet's ceiling has lapsed.
- **Fix:** the check of a range reads at a snapshot.
- **Cost:** a round in that check.
- **Test:** `tests/faults/fixed/fetch_after_idle_range_lease_fails_needlessly.py`.
