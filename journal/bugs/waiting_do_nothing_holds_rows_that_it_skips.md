# A waiting `DO NOTHING` held the rows that it skips

- **Found by** a model that tested random interleavings against PostgreSQL 18.
- **Showed:** `40P01`, when the transaction that it waited for wrote one of those rows.
- **Cause:** it leased all its keys first, and gave up the skipped ones at its end.
- **Fix:** if it learns that it will wait, it reads its other keys without leases. Rows that are there and come before the wait are skipped. Later ones are judged after it, as in PostgreSQL.
- **Rejected:** skipping the later ones too, which would lose a row that the other transaction deletes meanwhile.
- **What remains:** a wait that begins just after its question still holds them. So does one for a unique value at REPEATABLE READ.
- **Cost:** several rows also ask about their unique values, and are read once more if one must wait.
- **Test:** `tests/faults/fixed/waiting_do_nothing_holds_rows_that_it_skips.py`, and `exact_locks.story`.
