# A write behind TRUNCATE kept its sequence values

- **Found by** a model that tested clients against PostgreSQL.
- **Showed:** beside `TRUNCATE`, a load and `setval(max)`, a waiting insert repeated a serial value.
- **Cause:** it was planned again, but given the values of its first try.
- **Fix:** a statement that is planned again draws anew, unless it drew after a restart that its plan did not know.
- **Cost:** it skips the values of its first try.
- **Test:** `tests/faults/fixed/write_behind_reload_keeps_old_serial.py`.
