# A notice showed a sum after a lost lease

- **Found by** a model that tested 0.6.0.
- **Showed:** `RAISE NOTICE` gave 110 of 100, before the `40001`.
- **Cause:** notices were queued with no check, and sent even with an error.
- **Fix:** the leases are checked first, as for any answer. So they are before `setval`. See [the rule](../statement-scope.md).
- **Cost:** One request to the leases' owners, if a read was newer than their last word.
- **Test:** `tests/faults/fixed/notice_shows_sum_after_lost_lease.py`.
