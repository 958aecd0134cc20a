# A wide write queued behind a waiting `ADD COLUMN` in each tablet

- **Found by** a model that tested migrations beside large statements.
- **Showed:** an `UPDATE` of 2,400 rows in 400 tablets and an `ADD COLUMN` sent 1,700 requests one after the other, and about 40,000 together. The table's writers waited 8 to 12 s.
- **Cause:** the change waited for the `UPDATE`, and kept its place in the tablets that the `UPDATE` had yet to reach. Only a search for deadlocks let a request that queues pass such a place, in one tablet at a time.
- **Fix:** owners already tell a gateway who is being waited for. From then on, that transaction's requests in the table pass whoever waits for a whole tablet. That holds for statements on many rows or one, inserts, and batches of explicit leases.
  Such a batch also had each search ask every tablet that it had been to, which made 70,000 requests. It now names only the one where it is.
- **Cost:** such a transaction may also pass a table lock or a long range that is not the one waiting for it. One that holds nobody up keeps its turn, as before.
- **Test:** `tests/faults/fixed/add_column_beside_wide_write_stalls_table.py`.
