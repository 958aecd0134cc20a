# The console hid a user's statement

- **Found by** a model that tested the console.
- **Showed:** a slow statement on `leasegrid.public.big` was not listed.
- **Cause:** its own were told by `FROM leasegrid.`.
- **Fix:** they have an alias of their own.
- **Cost:** None.
- **Test:** `tests/faults/fixed/console_hides_statement_that_names_database.py`.
