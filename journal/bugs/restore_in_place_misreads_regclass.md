# A restore in place left `regclass` values on other tables

- **Found by** a model that read the code and the manual.
- **Showed:** a table was renamed, and the archive restored beside it. A restored `regclass` named the renamed table.
- **Cause:** only another cluster was checked for numbers that had moved.
- **Fix:** the same refusal holds in place if a restored object needs a new number, and for `--table` if the catalog is older than the archive's.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restore_in_place_misreads_regclass.py`.
