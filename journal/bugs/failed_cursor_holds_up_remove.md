# A cursor in a failed transaction held up `remove`

- **Found by** a model that tested removals.
- **Showed:** `remove` waited until the client sent `ROLLBACK`, although nobody could read the cursor.
- **Cause:** an error ended the transaction's leases, but left its cursors' workers running.
- **Fix:** an error also ends the query of every portal that was opened since the last savepoint. Earlier ones can be read again, so they still hold a node.
- **Cost:** none.
- **Test:** `tests/faults/fixed/failed_cursor_holds_up_remove.py`.
