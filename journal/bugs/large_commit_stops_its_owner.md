# A large commit stalled its owner's renewals

- **Found by** a model that measured renewals beside large transactions.
- **Showed:** the commit of 1.5 million short rows held renewals for 0.4 to 0.9 s. On a busy machine its owner was taken for dead, then two successors
  that the commit was sent to, and it failed with `40001`.
- **Cause:** the owner decoded the request and encoded its record in one step each, on its core thread. The request also named the lease of every row. A flush
  waited only a second for a large prepare's decision, and then copied it into a checkpoint.
- **Fix:** a commit of over 1 MiB is decoded on another thread, and its rows are encoded a slice at a time, as `Rows` entries. It names only the oldest of
  its transaction's leases, which is all that the owner checked. A flush waits up to 5 s for a long prepare.
- **Cost:** a new kind of entry in version 3 of the tablet log. The last step still looks once at each of the transaction's leases.
- **Test:** `tests/faults/long/large_commit_stops_its_owner.py`, whose slowest renewal fell to 10 to 90 ms;
  `a_successor_finds_writes_whole_that_were_logged_in_slices` in `crates/tablet/tests/owner/crowds.rs`; and the tests in `crates/txn/src/footprint.rs`.
