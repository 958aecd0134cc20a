# `search_path` lost its quotes

- **Showed:** after `SET search_path TO "$user", public`, `SHOW` gave a value that could not be set again.
- **Cause:** the items of every setting were joined bare.
- **Fix:** those of `search_path` are quoted as names. A setting that is no list refuses a second item, as in PostgreSQL.
- **Test:** `tests/clients/test_differential_catalogs.py`.
