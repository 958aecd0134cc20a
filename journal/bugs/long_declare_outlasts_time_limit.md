# A long `DECLARE` outlasted time limits and cancels

- **Found by** a model that tested rights.
- **Showed:** a block with 150,000 variables compiled for minutes.
- **Cause:** each name was searched for in a list, and nothing looked for a cancel.
- **Fix:** a scope is a map, and every name and statement heeds cancels.
- **Cost:** None.
- **Test:** `tests/faults/fixed/long_declare_outlasts_time_limit.py`.
