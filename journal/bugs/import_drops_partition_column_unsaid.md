# import_drops_partition_column_unsaid

**Found by** a model that tested imports.

**Showed.** An export in directories such as `year=2027` loaded with NULL for every year.

**Cause.** A column that a file lacks gets its default, and nothing looked at the path.

**Fix.** Such a file is refused, with the name of the column.

**Cost.** None.

**Test.** `tests/faults/fixed/import_drops_partition_column_unsaid.py`.
