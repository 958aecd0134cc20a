# A dump with a `regclass` column did not restore

- **Found by** a model that read the code.
- **Showed:** its `CREATE TABLE` failed with `0A000`.
- **Cause:** only `CREATE TABLE AS` and `restore` could make such a column, and `COPY` could not read a name into one.
- **Fix:** a dump's session may make one. Its `COPY` looks each name up in every schema and as every kind, since a value keeps only the name that it was stored with.
- **Cost:** a name that fits several objects or none, as after a rename, fails that `COPY` with an error that says so. `leasegrid backup` has the numbers, and so has no such limit.
- **Test:** `tests/faults/fixed/dump_with_regclass_does_not_restore.py`.
