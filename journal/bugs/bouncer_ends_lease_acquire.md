# The Python library gave up an acquire when its node died behind PgBouncer

- **Found by** a model that tested slots and clients.
- **Showed:** `08P01`, long before its wait was over.
- **Cause:** the list of passing errors lacked that code.
- **Fix:** both libraries try again after all of `08` and `57P`.
- **Cost:** none.
- **Test:** `tests/faults/fixed/bouncer_ends_lease_acquire.py`.
