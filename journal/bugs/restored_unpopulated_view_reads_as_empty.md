# An unpopulated materialized view was restored as an empty table

- **Found by** a model that tested the known bugs.
- **Showed:** a count of 0 in place of `55000`.
- **Cause:** `--table` brings a materialized view back as a table.
- **Fix:** it refuses one that had not been populated.
- **Cost:** none.
- **Test:** `tests/faults/fixed/restored_unpopulated_view_reads_as_empty.py`.
