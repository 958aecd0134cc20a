# An inlined branch failed for a call's constants, though no row took it

- **Found by** a model that tested functions.
- **Showed:** the statement failed when it was planned. In PostgreSQL, PL/pgSQL fails only for a row that reaches the fault.
- **Cause:** inlining made a constant expression of the branch, and those are computed first.
- **Fix:** such a call is not inlined.
- **Cost:** it is made row by row.
- **Test:** `inlined_branch_fails_for_constants.py`, and `tests/clients/test_inlining.py`.
