# A query saw half of a swap of tables

- **Found by** a model that tested transactions beside changes of definition. 0.2.0 has it too.
- **Showed:** two tables were swapped by renaming, and a row updated. One read in nine had the new row and the old table.
- **Cause:** a rename raises the table's version, but not its indexes'. A lookup that found no entry asked no tablet that would refuse it.
- **Fix:** that of [old_view_reads_new_rows](old_view_reads_new_rows.md).
- **Test:** `tests/faults/fixed/query_sees_half_a_table_swap.py`.
