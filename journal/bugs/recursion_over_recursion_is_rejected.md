# A recursion over another was rejected

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** `42804` if the second term took a `varchar(n)` or `numeric(p, s)` from another recursive query.
- **Cause:** that term must keep a declared length, but the results of a recursion have none here. Giving them one would change the columns of stored views.
- **Fix:** the check is left out after another recursion, and the columns are then unlimited, as they were before it was added.
- **Cost:** a few statements that PostgreSQL rejects are answered.
- **Test:** `rejected.slt`.
