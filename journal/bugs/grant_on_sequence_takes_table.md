# `GRANT .. ON SEQUENCE` took a table

- **Found by** a model that tested rights.
- **Showed:** `GRANT SELECT ON SEQUENCE t` opened the table `t`.
- **Cause:** the parser dropped the word.
- **Fix:** it is kept, and any other relation fails with `42809`.
- **Cost:** none.
- **Test:** `tests/clients/test_differential_conversions.py`.
