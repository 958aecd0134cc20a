# A claim that showed `clock_timestamp()` took jobs twice

- **Found by** a model that compared 329 claims with PostgreSQL's, before any release had the bug.
- **Showed:** past held jobs, `SELECT id, clock_timestamp() … ORDER BY due, 2 LIMIT 7 FOR UPDATE SKIP LOCKED` gave its first jobs again. So did an advisory claim over such a subquery.
- **Cause:** a worker reads a longer head of its queue each time, and knows by their values which rows it has had. Lookups had just been allowed to read the clock, so the values differed.
- **Fix:** it reads heads only if the clock does no more than choose or order rows. Otherwise the query runs once, whole.
- **Test:** `tests/faults/fixed/claim_with_clock_repeats_jobs.py`.
