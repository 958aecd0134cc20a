# One try of a named acquire revoked the lease of another

- **Found by** a model that tested leases and isolation.
- **Showed:** a first try woke from a pause and ended the range that its retry held. With no fault, one of two overlapping tries was
  handed a token that had ended (`overlapping_tries_fight`).
- **Cause:** a range that was found at one tablet and not at another was taken for the remains of one that had ended. But tablets answer
  at different times, and a grant reaches them at different times. A batch that failed also released what a retry may have been handed.
- **Fix:** a try revokes a token only after a second round finds it missing at a tablet where no transaction could still be granted it
  (`txn/src/named.rs`). A try with a name that fails ends only ranges that are not whole.
- **Cost:** a new request between nodes, and one more round of locks to replace half a range. Those remains stay while the retry waits for a rival.
- **Test:** `tablet/tests/owner/named.rs`, `first_try_revokes_retrys_range.py` and `overlapping_tries_fight.py`.
