# A swap of columns in two commits was undone

- **Found by** a model that tested the fix in `renamed_table_lets_reader_undo_migration.md`.
- **Showed:** an earlier reader wrote the old column's value into the new one, and committed.
- **Cause:** neither commit alone gave a name another meaning, so neither left a mark.
- **Fix:** the reader also compares the names that it read by with the present ones, unless it has changed a definition itself.
- **Cost:** none.
- **Test:** `tests/faults/fixed/column_swap_in_two_commits_is_undone.py`.
