# import_changes_floats_for_wider_column

**Found by** a model that tested imports.

**Showed.** The FLOAT 1073741824 became 1073741800 in a `double precision` column.

**Cause.** It was sent as the shortest digits that name it among 32-bit floats.

**Fix.** It is widened first.

**Cost.** None.

**Test.** `tests/faults/fixed/import_changes_floats_for_wider_column.py`. Its kin are in `tests/clients/test_import.py`.
