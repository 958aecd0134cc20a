# A lease call in an unread WITH was skipped

- **Found by** a model that tested leases.
- **Showed:** `WITH fence AS (SELECT lease_use(..)) UPDATE ..` was saved with a token that had ended.
- **Cause:** as in PostgreSQL, a query that nothing reads never runs.
- **Fix:** the statement is refused with `0A000` if any lease function is in such a query. That form never made its call. PostgreSQL's own functions are skipped there as
  it skips them.
- **Cost:** none.
- **Test:** `tests/faults/fixed/unread_with_skips_lease_use.py`.
