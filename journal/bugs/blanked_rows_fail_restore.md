# One blanked row failed a whole restore

- **Found by** a model that read the code for stored values that input refuses.
- **Showed:** a backup with a NULL in a primary key failed with `23502`, and no table was restored. 0.2.0's `accept-loss`
  [could leave such rows](accept_loss_blanks_survivors.md).
- **Cause:** every row had to load.
- **Fix:** a row with NULL in a `NOT NULL` column is left out, and counted in a message. It stays in the backup's files.
- **Cost:** one query for each file.
- **Test:** `test_blanked_rows_do_not_keep_the_others_out` in `tests/clients/test_restore.py`.
