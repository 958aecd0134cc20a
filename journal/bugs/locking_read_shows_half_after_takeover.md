# A locking read showed half of a transaction after a takeover

- **Found by** a model that tested locks.
- **Showed:** in a READ COMMITTED block, `FOR SHARE` gave an old first balance and a new second one, if the first one's owner died meanwhile. So did a later statement, `RETURNING` and `FETCH`.
- **Cause:** before its commit, only a SERIALIZABLE transaction confirmed its earlier leases.
- **Fix:** at any level it does so before it returns rows, if it has leased one that is newer than the last time at which its leases were known to be whole.
- **Rejected:** confirming in every lock, since a lone statement and a write that returns nothing would pay too.
- **Cost:** a look at the clock in each transaction. In a block, a round for a statement that returns rows after it has leased one that was written since the block began. A first lease of one key needs none.
- **Test:** `tests/faults/fixed/locking_read_shows_half_after_takeover.py`, and `later_locking_reads_show_half_after_takeover.py`.
