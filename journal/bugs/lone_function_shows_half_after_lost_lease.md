# A lone call showed half a transfer after a lost lease

- **Found by** a model that tested 0.6.0.
- **Showed:** it returned 250 of 200, with no error.
- **Cause:** the commit took its one leased request for the statement's last read.
- **Fix:** each call counts as further reads. See [the rule](../statement-scope.md).
- **Cost:** One request at the commit of a call that has read under a lease.
- **Test:** `tests/faults/fixed/lone_function_shows_half_after_lost_lease.py`.
