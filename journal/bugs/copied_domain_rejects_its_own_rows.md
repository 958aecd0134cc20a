# A copied domain rejected its own rows

- **Found by** a model that tested the fix in [create_table_as_drops_domain_that_rejects_null](create_table_as_drops_domain_that_rejects_null.md).
- **Showed:** `23502` when the same query filled the table again, or the domain got a check.
- **Cause:** domains are tested when a row is written, and in PostgreSQL when a value is converted.
- **Fix:** that fix is undone.
- **Cost:** `create_table_as_drops_domain_that_rejects_null` was open again, until a later fix.
- **Test:** `tests/faults/fixed/copied_domain_rejects_its_own_rows.py`.
