# Four differences around domains and merged columns

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** a column's cast to its own `NOT NULL` domain failed on an outer join's padded side. `information_schema` called such a column nullable, and listed
  identities' sequences. An inner `USING` of `1` and `1.0` gave `1`.
- **Cause:** every cast ran its domain's tests, the two views looked at neither domains nor identities, and `USING` always took its left side.
- **Fix:** a table's column is not tested against its own domain, the views look, and `USING` takes the side that needs no conversion.
- **Cost:** None.
- **Test:** `tests/clients/test_differential_meanings.py`.
