# A `RETURN` body went by its caller's search path

- **Found by** a model that tested functions and triggers.
- **Showed:** a caller's temporary table stood in for the one that a `SECURITY DEFINER` function named.
- **Cause:** `RETURN value` was kept as the text of a quoted body.
- **Fix:** it is bound at `CREATE`, and kept with its constants fixed and a schema before every relation, type and function.
- **Cost:** a wrong name now fails at `CREATE`. A function of 0.6.0 cannot be told from a quoted one, and must be made again.
- **Test:** `return_body_reads_callers_table.py`.
