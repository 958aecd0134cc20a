# A request for a sequence's values counted twice after a move

- **Found by** the generated comparison with PostgreSQL, and the test of SQLAlchemy.
- **Showed:** a new identity began at 12 and not at 10. A busy sequence skipped thousands of values at each move.
- **Cause:** the request had no identity, so the next owner served it again. And a busy counter was handed over with the number that it had
  saved ahead.
- **Fix:** `CountOnce` has an identity, and its answer is logged. An owner that stops saves the true number of each counter. The two tests
  are strict again.
- **Cost:** a busy counter logs each answer, though it does not wait for that. Gateways send the new request only once version 5 is active.
- **Test:** `tests/faults/fixed/moved_counter_skips_values.py`, and `crates/tablet/tests/owner/counters.rs`.
