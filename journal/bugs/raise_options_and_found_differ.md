# `RAISE` mixed up `COLUMN` and `CONSTRAINT`, and `EXIT` skipped `FOUND`

- **Found by** a model that tested functions and triggers.
- **Showed:** a column was reported as a constraint, and both together gave `42601`. `FOUND` stayed false after `EXIT` of an outer loop.
- **Cause:** an error had one field for both names. The jump passed the inner loops' ends.
- **Fix:** each name has its field, and a jump closes the loops that it leaves.
- **Cost:** None.
- **Test:** `tests/faults/fixed/raise_options_and_found_differ.py`, `tests/clients/routine_scripts.txt`.
