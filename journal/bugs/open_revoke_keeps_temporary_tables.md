# An open `REVOKE` held up temporary tables and archives

- **Found by** a model that tested temporary tables.
- **Showed:** they were not dropped, and `archive stop` hung.
- **Cause:** it held the lease on the catalog's version from its first statement.
- **Fix:** such transactions take turns by a lease of their own. Only one that has passed another change of definitions still holds the version, and archive commands then fail after 15 s and say why.
- **Cost:** one more lease for each.
- **Test:** `tests/faults/fixed/open_revoke_keeps_temporary_tables.py`.
