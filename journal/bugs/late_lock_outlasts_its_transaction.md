# A cancelled request took its leases after the commit

- **Found by** a model that followed a lead from reading.
- **Showed:** `NOWAIT` found rows held for 3 s after `ROLLBACK TO` and `COMMIT`, when a statement that leased many long keys had timed out on a thin link.
- **Cause:** a request of over 16 KiB can be overtaken by a call of another type. The commit did that, and the request then began the transaction anew at its owner.
  A `ROLLBACK` cannot: its `Unlock` keeps behind the one that cancelled the wait, which follows every request.
- **Fix:** after a failed request, every tablet of the transaction gets an `Unlock`, also those that took part in the commit.
- **Cost:** such a commit answers a round trip later.
- **Test:** `a_large_request_that_was_given_up_does_not_outlast_its_transaction`, and `tests/faults/long/late_lock_outlasts_its_transaction.py`.
