# A domain's error named no constraint

- **Found by** a model that tested clients and catalogs.
- **Showed:** a handler that went by `CONSTRAINT_NAME` took its other branch.
- **Cause:** any node may raise the error, and only its code and message travel.
- **Fix:** `Domain::broken_in` reads the names back from the message, for handlers and for the client's fields.
- **Cost:** none.
- **Test:** `tests/faults/fixed/domain_error_names_no_constraint.py`, and `tests/clients/test_differential_types.py`.
