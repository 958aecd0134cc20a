# A bpchar parameter lost its trailing spaces

- **Found by** a model that tested clients against PostgreSQL 18.
- **Showed:** `SELECT $1` returned `a` for `a  `, if the client or `PREPARE` declared that type.
- **Cause:** a declared parameter got the type that `char(n)` is compared as, which holds no trailing spaces.
- **Fix:** it gets the `bpchar` that keeps them, in arrays too.
- **Cost:** a write with such a parameter does not run at its row's owner.
- **Test:** `test_a_bpchar_parameter_keeps_its_spaces` in `tests/clients/test_differential_sessions.py`.
