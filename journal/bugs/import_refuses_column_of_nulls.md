# import_refuses_column_of_nulls

**Found by** a model that tested the fixes to imports.

**Showed.** A Parquet column of only NULLs, typed as a number, failed its file if the table had a timestamp there. 0.4.0 loaded it.

**Cause.** The new refusal of plain numbers for times went by the type alone.

**Fix.** NULLs load whatever their type.

**Cost.** None.

**Test.** `tests/faults/fixed/import_refuses_column_of_nulls.py`.
