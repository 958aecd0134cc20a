# The console collapsed the spaces in a key

- **Found by** a model that tested the console in a browser.
- **Showed:** the `lease_revoke` that it offered for a key with two spaces ended the lease on the key with one.
- **Cause:** a table's cells had HTML's usual white space.
- **Fix:** they keep theirs.
- **Cost:** none.
- **Test:** `the_console_needs_a_login_and_shows_markup_as_text`.
