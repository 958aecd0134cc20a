# A large `DELETE` and writes of no rows waited for each other

- **Found by** the generated rivals, on a shrunk cluster.
- **Showed:** `DELETE .. WHERE id < 50` waited for a transaction that had only skipped a row, and the other way round.
- **Cause:** a range that is open below was leased with the empty key, which stands for a lock on the table.
- **Fix:** it begins after that key.
- **Cost:** none.
- **Test:** `test_a_whole_range_passes_a_write_of_no_rows` in `tests/clients/test_generated_rivals.py`.
