# The libraries gave up an acquire on a connection that was ended for being idle

- **Found by** a model that tested slots and clients.
- **Showed:** `57P05` at once.
- **Cause:** the list of passing errors lacked that code.
- **Fix:** both libraries try again after all of `08` and `57P`.
- **Cost:** none.
- **Test:** `tests/faults/fixed/idle_timeout_ends_library_acquire.py`.
