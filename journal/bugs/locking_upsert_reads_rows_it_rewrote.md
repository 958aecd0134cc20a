# A locking upsert took rows that it had updated as input

- **Found by** a model that reviewed earlier fixes and tested beside them.
- **Showed:** `INSERT INTO t SELECT .. FROM t FOR UPDATE ON CONFLICT DO UPDATE` saved other rows than PostgreSQL, whose lock passes over a row that the statement has updated.
- **Cause:** all of the source was locked before the first write.
- **Fix:** such a statement locks and writes one row at a time, and its lock passes over rows as that of a cursor does.
- **Cost:** a round trip for each row of such a statement.
- **Test:** `writes.slt`.
