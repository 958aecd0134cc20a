# Rows were leased in another order than the client's

- **Found by** a model that tested drivers' batches.
- **Showed:** two clients that both went from the highest id down got `40P01`, if one sent a batch of updates, or used `ORDER BY .. FOR UPDATE`.
- **Cause:** both leased all their rows in one request, which an owner grants in key order.
- **Fix:** only keys that rise share a request. A batch that begins its transaction still asks for all at once, but without waiting. If a row
  is taken, it starts again one statement at a time.
- **Cost:** up to a lease round for each row: of such a query, and of an unsorted batch later in its transaction or on contended rows.
- **Test:** the last part of `lock_order.story`, and `batch_reorders_locks_into_deadlock.py`.
