# The rows between those of a large commit seemed taken

- **Found by** a model that tested row leases beside large writes. 0.2.0 has it too.
- **Showed:** while an update of 25,000 even rows committed, odd rows gave NULL from `lease_try_acquire`, `55P03` under `NOWAIT`, and no row under `SKIP LOCKED`.
- **Cause:** past 16,384 fences a commit leases the gaps between its rows, so that a few ranges fence them all. A request that does not queue took those for a rival's.
- **Fix:** if only such ranges are in its way, it waits for that commit. A row that the commit has written is refused as before.
- **Cost:** such a request takes as long as the commit does, and `NOWAIT` gives up after its 3 s. A short `wait` or `lock_timeout` can still run out there.
- **Tests:** `tests/faults/long/large_commit_holds_rows_between.py`, and `a_request_that_does_not_queue_outwaits_a_large_commit_only_between_its_rows` in `tablet/tests/owner/prepares.rs`.
