# A frozen holder blocked its successor through an index

- **Found by** the generated stories.
- **Showed:** a holder changed an indexed column in a transaction, and froze. After its lease had ended, its successor's write of that row
  waited until the transaction ended, or had been idle for 60 s.
- **Cause:** index entries have transaction leases, at owners that know nothing of the row's explicit lease. The gateway kept renewing them.
- **Fix:** owners already tell a gateway who holds others up. If that is in an index, the gateway now asks about the transaction's explicit leases
  (`txn/src/stale_entries.rs`). One that has lost any can never commit, so its entries are freed, and it fails with `55L01`.
- **Not chosen:** leasing entries only at the commit, which would delay duplicate-key errors. And freeing all of its leases, since its other rows are not its successor's.
- **Cost:** one round of checks when a wait begins, and one every 2 s while it lasts. Nothing for a connection without explicit leases.
- **Test:** `tests/faults/fixed/stale_holder_keeps_index_entries.py` and `tests/clients/test_stale_entries.py`. The stories no longer leave this case out.
