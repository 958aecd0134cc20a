# A serial column took the rules of a domain named `serial`

- **Found by** the generated test of definitions.
- **Showed:** an insert failed on the domain's check.
- **Cause:** the column's domain was looked up by the written word, apart from its type.
- **Fix:** a serial column has none.
- **Cost:** none. One that exists is mended by `ALTER COLUMN .. TYPE int`.
- **Test:** `tests/clients/test_differential_owners.py`.
