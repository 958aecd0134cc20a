# A queue's worker took a round trip for each job that it passed

- **Found by** a model that tested job queues.
- **Showed:** passing 300 held jobs took 300 to 600 requests if the keys were random, the driver sent a row limit, the claim was a cursor, or the lock was advisory. A `FOR UPDATE` that had
  waited leased each job that was done meanwhile. An advisory claim, or a test of `clock_timestamp()`, sorted the whole backlog.
- **Cause:** only a statement without a row limit, whose candidates lay in one tablet, asked about several at once.
- **Fix:** after two misses in a row, a worker asks about the rows ahead, and drops those that would fail now, up to the first that might not. That gives what trying them in turn would have given at that moment.
  `SKIP LOCKED` asks all their tablets at once (`Sift`), and also leases at once the rows that it is sure to want. A waiter reads their latest versions, and an advisory claim asks who holds their locks (`sql/src/run/winnow.rs`).
  A row limit counts only if it is below the statement's own.
- **Turned down:** leasing a row in each tablet and giving back all but the first. Another worker would then skip a job that nobody takes.
- **Left:** at REPEATABLE READ or SERIALIZABLE, and beside explicit leases, a row lock still tries one row at a time.
- **Test:** `tests/faults/fixed/claims_ask_for_each_row.py`. Past 1,000 jobs each form takes 16 to 105 requests.
