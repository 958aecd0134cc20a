# A write after FOR SHARE was not started again behind LOCK TABLE

- **Found by** a model that tested clients against PostgreSQL.
- **Showed:** after `FOR SHARE` of another row, `INSERT .. WHERE NOT EXISTS` behind a `SHARE` lock saved a duplicate.
- **Cause:** any lease in the table was taken to keep every lock out.
- **Fix:** for a write, only an exclusive one is.
- **Cost:** such a write runs twice.
- **Test:** `tests/faults/fixed/sharer_passes_lock_table.py`.
