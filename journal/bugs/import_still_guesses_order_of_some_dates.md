# import_still_guesses_order_of_some_dates

**Found by** a model that tested the fixes to imports.

**Showed.** `Mon 01/02/2027` and `{01/02/2027}` were still taken for January.

**Cause.** The first fix looked only at the first two parts of a field.

**Fix.** The command reads each date in both orders, with the cluster's own parser, and compares.

**Cost.** It parses dates twice, unless `--date-order` is given.

**Test.** `tests/faults/fixed/import_still_guesses_order_of_some_dates.py`.
