# Nested arrays of rows took all memory

- **Found by** a model that tested clients and SQL.
- **Showed.** `SELECT array[row(array[row(..)])]`, 20 pairs deep, grew a node with a budget of 512 MiB to 122 GiB.
- **Cause.** Text is written after room is set aside for an estimate. That doubled for each row, but not for each array, which escapes its items too.
- **Fix.** The estimate doubles for both.
- **Test.** `tests/faults/fixed/nested_arrays_of_rows_take_all_memory.py`.
