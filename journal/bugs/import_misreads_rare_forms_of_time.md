# import_misreads_rare_forms_of_time

**Found by** a model that tested the fixes to imports.

**Showed.** A dictionary of INT96 made the command panic. The last timestamp of pandas loaded as infinity, since the fix for DuckDB's infinities.

**Cause.** The library cannot read INT96 into a dictionary. The two writers mean different things by the largest count of nanoseconds.

**Fix.** It asks for plain timestamps. That count is infinite only in a file that DuckDB has written.

**Cost.** None.

**Test.** `tests/faults/fixed/import_misreads_rare_forms_of_time.py`.
