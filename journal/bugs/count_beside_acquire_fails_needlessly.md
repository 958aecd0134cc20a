# A count beside an acquire failed after a mere update

- **Found by** a model that tested the fix in [waiting_acquire_fails_needlessly.md](waiting_acquire_fails_needlessly.md).
- **Showed:** `SELECT count(*), lease_acquire('t', 1) FROM t` failed with `40001` if the holder that it waited for updated the row.
- **Cause:** the check knew only that a granted key had been written since the snapshot.
- **Fix:** it then compares those rows with the snapshot's. The statement fails only if the keys differ, or a column that it reads anywhere.
- **Cost:** two more reads of the granted rows, where it used to fail.
- **Test:** `tests/faults/fixed/count_beside_acquire_fails_needlessly.py`.
