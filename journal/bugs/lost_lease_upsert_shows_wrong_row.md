# After a lost lease, an upsert returned a row that did not conflict

- **Found by** a model that tested the fixes to sessions.
- **Showed:** `ON CONFLICT` on a unique column updated and returned a row without that value. Only the commit failed.
- **Cause:** the successor's index entry led to the transaction's own older row.
- **Fix:** the row must have the conflicting key. If not, the owners are asked, and the loss is reported.
- **Test:** `tests/faults/fixed/lost_lease_upsert_shows_wrong_row.py`.
