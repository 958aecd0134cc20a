# A waiter took a reinserted row for the one that it had found

- **Found by** a model that tested clients against PostgreSQL.
- **Showed:** one transaction replaced an empty order by one with a line, under the same key. A waiting clean-up of empty orders deleted the new one.
- **Cause:** rows are known by their keys, so the new row looked like an update. The recheck's subquery kept the old snapshot.
- **Fix:** a commit names the keys that it has freed and filled, and whoever waited for one of them starts again with a new snapshot.
  For two transactions, the owner says with a grant when an earlier row of that key was deleted.
- **Cost:** a second look in memory for each leased key. Such a waiter runs twice, and a cursor fails with `40001`. It may act on the new row, if that passes at the new snapshot. PostgreSQL never does.
- **Left open then:** an owner knew of such a delete only while it had that version in memory. See [long_waiter_deletes_reinserted_row](long_waiter_deletes_reinserted_row.md).
- **Test:** the last two parts of `changed_under_waiters.story`, and `waiter_takes_reinserted_row.py`.
