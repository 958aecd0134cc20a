# A view of a replaced view declared the old precision

- **Found by** a model that tested the known bugs.
- **Showed.** It was `numeric(11,2)` in `pg_attribute`, and `numeric(20,4)` after a backup and restore. Its values were right.
- **Cause.** Replacing a view may change the precision of a computed `numeric`, and the views above it kept the types that they were created with.
- **Fix.** Such a replacement binds those views again, and stores their types.
- **Cost.** That binding, only when a precision changes.
- **Test.** `tests/faults/fixed/outer_view_keeps_old_precision.py`.
