# A stale holder kept the index entries that it had read

- **Found by** a model that tested lost leases.
- **Showed:** a successor waited for a unique value that the old holder's upsert had only looked at.
- **Cause:** only written entries were given up with a lost lease.
- **Fix:** after each statement, all indexes in which the transaction has leases count.
- **Cost:** none to speak of.
- **Test:** `tests/faults/fixed/stale_holder_keeps_entries_that_it_read.py`.
