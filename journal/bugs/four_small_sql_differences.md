# Four small differences from PostgreSQL

- **Found by** a model that tested SQL against PostgreSQL.
- **Showed:** `lastval()` in an insert's query missed its earlier rows. `SET ..; LOCK TABLE` was refused. `CASE WHEN 0 > 0 THEN sum(1 / 0) END` failed. `relnatts` left out dropped columns.
- **Cause:** only `RETURNING` and the defaults made an insert go row by row. A `SET` leaves no transaction, so the lock seemed alone. Aggregates run beneath the whole expression. `relnatts` counted the visible columns.
- **Fix:** any expression of an insert counts. The session knows when it is in a message of several statements. A branch that a constant rules out no longer reads its aggregates or windows, so they are pruned.
- **Cost:** such an insert takes a round trip for each row.
- **Test:** `tests/faults/fixed/four_small_sql_differences.py`, `rejected.slt`, `constants_within.slt` and `sequence_steps.story`.
