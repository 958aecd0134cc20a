# Three differences around domains

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** a column's cast to its own `NOT NULL` domain failed on an outer join's padded side. `information_schema` called such a column nullable, and listed
  identities' sequences.
- **Cause:** every cast ran its domain's tests, and the two views looked at neither domains nor identities.
- **Fix:** a table's column is not tested against its own domain, and the views look.
- **Cost:** None.
- **Test:** `tests/clients/test_differential_meanings.py`.
