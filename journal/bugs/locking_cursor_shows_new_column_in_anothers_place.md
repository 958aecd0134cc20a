# A locking cursor showed a new column in another's place

- **Found by** a model that tested cursors and locks.
- **Showed:** after its own block altered the table, a cursor copied wider rows over the columns of the next table.
- **Cause:** a block's own change lets older plans pass the owners' check.
- **Fix:** the cursor keeps others' changes out from its start, and its own block's fail with `55006`, as in PostgreSQL.
- **Cost:** none.
- **Test:** `locking_cursor_shows_new_column_in_anothers_place.py`.
