# An unread `SKIP LOCKED` cursor let `LOCK TABLE` pass

- **Found by** a model that tested cursors and locks.
- **Showed:** the cursor then showed half of that transaction.
- **Cause:** only locks that wait met the table's lock.
- **Fix:** any lock that stays open does.
- **Cost:** one request as such a cursor opens. A claim that ends at once sends no more.
- **Test:** `skip_locked_cursor_lets_lock_table_pass.py`.
