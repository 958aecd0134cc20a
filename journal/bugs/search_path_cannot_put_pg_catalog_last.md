# A path that put pg_catalog last was ignored

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** a column of the schema's own domain `name` got the built-in type, and cut its texts.
- **Cause:** built-in names are found before the path is looked at.
- **Fix:** a bare name of a type or relation fails with `0A000` if the path puts a user's before the catalog's. That form never worked. Following the path would change
  what stored definitions mean, since they have such names too.
- **Cost:** the name must be qualified.
- **Test:** `tests/faults/fixed/search_path_cannot_put_pg_catalog_last.py`.
