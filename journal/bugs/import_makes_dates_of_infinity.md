# import_makes_dates_of_infinity

**Found by** a model that tested imports.

**Showed.** DuckDB's infinite timestamps became days in 1677 and 2262. Dates BC, years past 9999 and negative durations were refused.

**Cause.** Arrow's formatter wrote them, in forms that SQL does not share.

**Fix.** Dates and timestamps are written by the cluster's own code, with the extreme integers as infinities. Durations go as microseconds. A plain number for a time or an interval is refused, since its unit is unknown.

**Cost.** None.

**Test.** `tests/faults/fixed/import_makes_dates_of_infinity.py`. Its kin are in `tests/clients/test_import.py`.
