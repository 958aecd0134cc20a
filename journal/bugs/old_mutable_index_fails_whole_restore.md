# An old index failed a whole restore

- **Found by** a model that tested the operator's tools.
- **Showed:** a backup failed to restore with `42P17` at `ALTER DOMAIN`, if a table with that domain had an index that 0.4.0 allowed but that is not immutable.
- **Cause:** a restore may create such an index, but any change of a column's type or domain checked it again.
- **Fix:** that check is left out during a restore too.
- **Cost:** none.
- **Test:** `tests/faults/fixed/old_mutable_index_fails_whole_restore.py`.
