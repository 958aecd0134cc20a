# A failed Parse kept the last unnamed statement

- **Found by** a model that tested clients and the wire protocol.
- **Showed:** a pipelined Bind ran the older statement with the new parameters, and deleted a row.
- **Cause:** declared types were checked before the old statement was forgotten.
- **Fix:** it is forgotten first.
- **Cost:** none.
- **Test:** `tests/faults/fixed/failed_parse_keeps_last_statement.py`.
